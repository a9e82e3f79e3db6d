# WRONG-682: a reservation counts as protected with both paths in one risk group

**Found by** an independent model tester of admission and restoration. Both paths joined a group that the reservation excludes, and no third path existed.

**Cause.** For a restricted primary path, only a replacement of that path was searched. Without one, nothing looked at the standby path.

**Fix.** If the primary path cannot move now, `RestorationPlanner.planImprovement` retires a rejected standby path. No partner can exist then, since it would be a detour for the primary path.
The change is marked `changes_standby`, so that the leader accepts the excluded path that stays.

**Other places.** Two paths on drains or on small MTUs take the same branch.

**Test.** `PendingMoveTest.standbyIsRetiredIfBothPathsJoinAnExcludedRiskGroup`. **Cost.** None.
