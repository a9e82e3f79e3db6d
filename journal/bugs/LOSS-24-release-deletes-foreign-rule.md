# LOSS-24: a release deletes a foreign rule that uses its meter

**Found by** an independent model tester of the earlier fix.

**Promise.** S6, and docs/data-plane.md: "A meter that a listed foreign rule uses is never changed or deleted".

**Cause.** Only `RuleTable.attach` looks at the meters of foreign rules. `RuleAudit` lists the new rule within 5 s, but ignores its meter. Deleting the meter deletes the rule.

**Runs** on 781658d5. The bug showed in 2 of 2 runs, and 0 of 1 with `--control`.

**Fix.** No meter is modified or deleted unless the switch has just reported the known settings for it, and no rule but that of its reservation (`MeterInspector`).
The rule count of the meter statistics covers all tables and needs no listing. A shared meter is released: a resize takes a new one, and the deletion repeats its inspection every second.
Taking the meters from the audit's listing was rejected, since that is up to 5 s old and omits other tables.

**Test.** `MeterOwnershipTest`. The original script passes on Open vSwitch.

**Cost.** Two requests per modified or deleted meter, and one more round trip to the switch per resize.

**Limit.** OpenFlow has no conditional meter command, so a rule that is added between the reply and the command is still deleted.
