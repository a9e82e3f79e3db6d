# WRONG-63: the drop rule takes another writer's MPLS packets (open; a regression of the fix of SECURITY-23)

**Found by** an independent model tester of that fix, on Open vSwitch. In each of three cases, 0 of 10 foreign packets arrived.

| Case | Cause | State |
|---|---|---|
| A removed switch stays connected, and gets a default rule | `RuleTable` did not check for the removal | Fixed; `UnknownLabelTest.removedSwitchGetsNoDropRule` |
| A foreign MPLS rule takes the last table entry | The drop rule is added at its lower priority before the old one is deleted | Not attempted; the other order leaves released labels uncovered meanwhile |
| It replaces one of over 256 foreign rules | Those are listed only when their count changes | Not attempted; rules that share a cookie cannot be listed in pages |

The fix of SECURITY-23 stays, since that bug was worse. The same tester showed that SECURITY-23 itself remains in the third case, and for a default rule above the labels' priority.

**Test.** `UnknownLabelTest.fullTableKeepsTheDropRuleAboveAForeignMplsRule` asserts the second case. The third has none.

**Cost.** None.
