# MINOR-759: a raised first meter id frees no meter in use (open)

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `init --restore --first-meter-id 1000`, another writer's meter 101 was refused, and then overwritten.

**Cause**, by reading. `RuleTable` adopts the lower meters that its rules use, and nothing moves them.

**No fix was attempted yet.** The ingress rule could get a new meter, as it does in a move.

**Expected failure.** `HistoryBreakTest.raisedFirstMeterIdFreesNoMeterInUse`.
