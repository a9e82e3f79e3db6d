# OUTAGE-480: a full source restores nothing after an upgrade

**Found by** an independent model tester, who [reran the script](../reproductions-0.4.0.md) of OUTAGE-11. It is a regression, and is not fixed.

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

**Possible fix, not tried.** Wait for a refused drop rule only while the switch has such a foreign rule, since an unknown label is dropped anyway otherwise.
