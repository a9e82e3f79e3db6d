# WRONG-62: a blocked move kept a shared or modified meter

**Found by** an independent model tester of the fix of WRONG-59, on Open vSwitch. While a resize was refused, its old path delivered 12% to 17% of its traffic, and a bystander lost packets too.

**Cause.** `IngressEntry` repaired a meter only together with the rule of the current path.

**Fix.** While that path's hops are overdue, the rule of the earlier path gets a new meter if its own is shared or foreign, exceeds that path's booking, or is below both the booking and the bandwidth.

**Failed attempt.** The first version still adopted a modified meter that had the new rate, above the old booking. The data plane's invariants caught it.

**Test.** `MeterOwnershipTest.ruleWhoseMoveIsBlockedGetsItsOwnRateBack` fails without the fix. Both variants of the reproduction deliver everything.

**Cost.** Each repair admits one burst. It needs a free meter.
