# WRONG-45: a rule with netquorum's cookie that is added twice stays (rest of WRONG-28)

**Found by** an independent model tester of the earlier fix.

**Promise.** docs/data-plane.md: such a rule "is found by the same count, and deleted", every 5 s. S15.

**Cause** (read from the code, not confirmed by a patch). `ForeignRuleAudit.surplusCount` survives the reconciliation. If the rule is back before the next count, the surplus equals the previous one, and no listing starts. The periodic listing should find it within 2 minutes, but never runs on a switch without reservations. Neither of those was run.

**Runs** on 781658d5. The bug showed in 2 of 2 runs, and 0 of 1 with `--control`. After 25 s the wider reservation delivered 0 of 20 packets, as `INSTALLED`, with no fault and no problem in `status`.

**Fix.** Not reached.

**Test.** `known-issues/run WRONG-45` is an expected failure.
