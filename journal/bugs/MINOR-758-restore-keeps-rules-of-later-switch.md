# MINOR-758: a restore keeps the lost reservations of a switch that the backup lacks (open)

**Found by** an independent model tester of the operator's tools.

**How it showed.** An Ethernet service between two ports of such a switch still delivered after 30 s.

**Cause**, by reading. A switch that the inventory never had gets no owner.

**Why it stays.** Each design is worse than the bug. None was built.

| Design | Effect |
|---|---|
| Delete its rules | They are the only evidence of its lost labels, which are logged once it is added. That would widen [SECURITY-6](SECURITY-6-restore-repeats-labels.md) |
| Overwrite them with drop rules, in the role `EQUAL` as a discovery does | No epoch fences that. A lagging controller could stop the reservations of a switch that has just been added |
| The same as `MASTER`, with the epoch of the break | It takes the switch from another cluster to which it may belong |

The inventory lacks its links too, so its packets enter no restored link. Only services among such switches continue.

**Expected failure.** `HistoryBreakTest.restoreKeepsTheLostReservationsOfSwitchesThatTheBackupLacks`.
