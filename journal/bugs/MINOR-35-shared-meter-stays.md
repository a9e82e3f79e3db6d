# MINOR-35: a meter that was shared during a reconciliation stays

**Found by** an independent model tester, on Open vSwitch. The meter outlasted both its reservation and the foreign rule that used it.

**Cause.** `MeterClassifier` counts a meter of a listed foreign rule as foreign, and nothing examines it again before the next reconciliation.

**Open**, not attempted. Releasing it would delete the foreign rule on a switch without meter statistics, whose rule count is 0. A safe fix needs a periodic listing of all tables.

**Test.** `MeterOwnershipTest.meterThatWasSharedAtATakeoverStaysWithoutAFurtherReconciliation` asserts the symptom.
