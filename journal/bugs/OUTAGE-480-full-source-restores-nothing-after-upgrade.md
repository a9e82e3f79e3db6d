# OUTAGE-480: a full source restores nothing after an upgrade

**Found by** an independent model tester, who [reran the script](../reproductions-0.4.0.md) of OUTAGE-11. It was a regression.

**Symptom.** An earlier release installs three reservations on Open vSwitch, which fill table 0 of their source. After the upgrade their link fails, beside a free parallel one.
Their ingress rules become drop rules and stay so. They read `COMMITTED` with the fault `RULES_REFUSED`, so no reply is false.

| Upgrade | Free entries | Delivering after 22 s | Runs |
|---|---|---|---|
| 0.1.0 to 0.3.0 | 0 | 3 of 3 | 1 |
| 0.1.0 to 0.4.0 | 0 | 0 of 3 | 3 |
| 0.3.0 to 0.4.0 | 0 | 0 of 3 | 1 |
| 0.3.0 to 0.4.0 | 1 | 3 of 3 | 1 |
| 0.1.0 to 0.4.0 | 1 | 3 of 3, but see [OUTAGE-481](OUTAGE-481-restored-paths-alternate-with-down.md) | 2 |

All three were `INSTALLED` within about 3 s of raising the limit (one run).

**Cause.** Inferred from the tables: the single free entry goes to the MPLS drop rule, for which a path waits since the fix of OUTAGE-80.
That fix and its test, `FullTableRecoveryTest.sourceWithoutEntriesForItsStaticRulesIsRestoredAndKeepsDroppingUnknownLabels`, assume that release 0.3.0 left such a rule.
It wrote one only beside a foreign rule without an Ethernet type, and 0.1.0 never did.

**Fix.** A restoration waits for the drop rule only where that protects something.

- At the source it never does. The ingress rule exists before and after the move, so the same packets miss it. Only a new reservation and an Ethernet service wait there.
- At a destination, the drop rule took the first freed entry, and one reservation stayed `COMMITTED`. A refused drop rule is now withheld like the other static rules, unless the switch holds the handoff rule,
  or a foreign rule of table 0 forwards MPLS. Without those, the table miss drops unknown labels, as it did under 0.3.0. The hop of a reservation that was confirmed once then does not wait.

**Result.** The script restores 3 of 3 on Open vSwitch after upgrades from 0.1.0 and 0.3.0, with no and with one free entry; one run each.

**Cost.** If a foreign rule arrives in a freed entry of such a switch, it gets unknown labels until the next audit, and until an entry is free. That is the behavior of 0.3.0, which [SECURITY-863](SECURITY-863-withheld-drop-rule.md) has narrowed.
A destination that release 0.1.0 filled beside such a rule gives one reservation's entry to the drop rule.

**Tests.** `FullTableRecoveryTest.fullEndsWithoutADropRuleRestoreAllPaths` and `dropRuleTakesAFreedEntryOfADestinationWhoseForeignRuleForwardsLabels`.

**Other places.**

- A new reservation without `in_port` beside restricted ports waited for all static rules, so a refused host filter kept it `COMMITTED`. It now waits for the port rules, and otherwise like any other (`FullTableUpgradeTest`).
- Refuted: a broken path with an unconfirmed standby does not stay on its dead link when the leader answers `STATE_FULL`. The refusals of WRONG-731 mark it `DOWN` (`StateGrowthTest`).
