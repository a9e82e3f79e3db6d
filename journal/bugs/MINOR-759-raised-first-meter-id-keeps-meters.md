# MINOR-759: a raised first meter id frees no meter in use

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `init --restore --first-meter-id 1000`, another writer's meter 101 was refused, and then overwritten.

**Cause**, by reading. `RuleTable` adopts the lower meters that its rules use, and nothing moves them.

**Fix.** An ingress rule whose meter is below the first id gets a new one, in one rule change, as in a move. A switch without a free meter reports the refusal, and keeps the old one until it has room.

**Tests.** `HistoryBreakTest.raisedFirstMeterIdFreesTheLowerMetersWithoutLoss`, `InstallationTest.meterBelowTheFirstIdIsReplaced`. The latter and `FirstMeterIdTest` had asserted that the low meters stay.

**Cost.** One extra burst per reservation, once.
