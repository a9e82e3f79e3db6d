# LOSS-24: a release deletes a foreign rule that uses its meter

**Found by** an independent model tester of the earlier fix.

**Promise.** S6, and docs/data-plane.md: "A meter that a listed foreign rule uses is never changed or deleted".

**Cause** (read from the code, not confirmed by a patch). Only `RuleTable.attach` looks at the meters of foreign rules. `RuleAudit` lists the new rule within 5 s, but ignores its meter. Deleting the meter deletes the rule.

**Runs** on 781658d5. The bug showed in 2 of 2 runs, and 0 of 1 with `--control`.

**Fix.** Not reached.

**Test.** `known-issues/run LOSS-24` is an expected failure.
