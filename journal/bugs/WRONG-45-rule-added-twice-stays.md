# WRONG-45: a rule with netquorum's cookie that is added twice stays (rest of WRONG-28)

**Found by** an independent model tester of the earlier fix.

**Promise.** docs/data-plane.md: such a rule "is found by the same count, and deleted", every 5 s. S15.

**Cause.** `ForeignRuleAudit.surplusCount` survives the reconciliation. If the rule is back before the next count, the surplus equals the previous one, and no listing starts. The periodic listing should find it within 2 minutes, but never runs on a switch without reservations. Neither of those was run.

**Runs** on 781658d5. The bug showed in 2 of 2 runs, and 0 of 1 with `--control`. After 25 s the wider reservation delivered 0 of 20 packets, as `INSTALLED`, with no fault and no problem in `status`.

**Fix.** Each count is compared with the known rules, and not with the previous count. The known rules now include those with our cookie whose deletion is pending.
The same mistake hid the second of two deleted meters on a switch with more than 1,024, where only the count shows a deletion.

**Test.** `TableRepairTest.ruleThatReturnsBeforeEachCountIsDeletedEachTime` and `meterOfALargeTableIsRestoredAfterEachDeletion`. The original script passes.

**Cost.** A switch that counts wrongly gets a paged listing every 5 s.
