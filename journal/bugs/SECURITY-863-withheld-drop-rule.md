# SECURITY-863: labels could pass a switch that withheld its drop rule

**Found by** a review of the cost of [OUTAGE-480](OUTAGE-480-full-source-restores-nothing-after-upgrade.md). An independent model tester of the data plane read the first case too. All cases were shown in the simulator only, and none was released except the last.

**Invariant.** A switch withholds its MPLS drop rule only while no rule forwards unknown labels, and only from entries that booked paths need.

| Case | Fix | Test |
|---|---|---|
| An entry rule for the host filters also takes MPLS once the drop rule is missing, but did not count as forwarding it | Every foreign rule of table 0 counts, except an MPLS entry rule, which outranks the drop rule anyway | `FullTableRecoveryTest.dropRuleTakesAFreedEntryOfADestinationWhoseForeignRuleForwardsLabels` |
| The entry of a released reservation stayed free for good, so a foreign rule could take it at any time | The drop rule takes an entry that no booked path needs | `dropRuleTakesTheEntryOfAReleasedReservation` |
| A refused label filter was withheld like any static rule | It never is | `labelFilterTakesAFreedEntryOfADestination` |
| The switch could accept the handoff rule while it refused the drop rule | The handoff rule counts as refused until the drop rule is installed | `UnknownLabelTest.handoffRuleLeavesTheLastEntryToARefusedDropRule` |

**Cost.** A label filter can take the entry of a restoration at a full destination. After a refusal of the drop rule, the handoff rule comes up to 3 s later.

**Failed attempt.** The handoff rule first waited in the queue of the drop rule. That sent it although it was withheld, and it took the entry of a restoration.

## What remains

A foreign rule that arrives while a reservation is `DOWN` can take its entry at the destination. It then gets unknown labels until the audit, and until another entry is free, as under 0.3.0. `status` reports it. This is a part of SECURITY-23.
Expected failure: `FullTableRecoveryTest.foreignRuleInTheEntryOfADownReservationLeavesNoneToTheDropRule`.

| Option (compared by reasoning) | Result |
|---|---|
| Never withhold the drop rule | Every full destination from 0.3.0 loses a reservation at its first link failure, without any foreign rule. That is the more frequent harm |
| Give the drop rule the entry, and delete it for the restoration | A foreign rule from the last 5 s is unknown at the deletion, so the same leak follows |

A switch that is full at the finalization also refuses the rules of restricted ports, and isolates no tenant, as under 0.4.0. The tester saw 10 of 10 packets of such a port enter another reservation.
The isolation needs an entry per port and one to convert a rule, so without them only dropping the reservation's own traffic would stop that. This is a part of SECURITY-611.
Expected failure: `FullTableUpgradeTest.restrictedPortIsIsolatedOnlyOnceTheSwitchAcceptsItsRule`.
