# OUTAGE-778: a drain stalls during a rolling upgrade

**Found by** an independent model tester of the drain fixes. It is a regression of the fix of OUTAGE-732, and was never released.

**How it showed.** In a cluster of 0.4.0, the one controller without a switch was upgraded. A drain then left 4 of 12 paths on its link for all 125 s observed.

**Cause.** 0.4.0 divides the slots of planned moves among the live controllers, and `OwnerShare` among the owners of switches. If those sets differ, some slots of a mixed cluster are in no share.

| Option | Result (by reasoning, except for the last) |
|---|---|
| Below cluster version 5, only the share of 0.4.0 | OUTAGE-732 is back until `finalize-upgrade` |
| Below cluster version 5, all slots | No gap at all, but every controller searches and proposes every move |
| **Below cluster version 5, both shares** | Chosen |

**Fix.** `FailureScanner.findPlannedShare` returns the union of both shares. The shares among the live controllers cover all slots in any mix of releases, as they do in 0.4.0. The owners' shares cover them in a partial partition once every owner is upgraded. An overlap is safe: `RestorationRules` answers `SUPERSEDED` to the second move of a path.

**Other places.** Exclusions, returns and the moves to fewer hops use the same share. Restoration and the search for standby paths never stopped using the share of 0.4.0.

**Tests.** `RollingUpgradeDrainTest` drains and returns paths in 15 combinations of upgraded controllers and owners, and counts one move per path. 9 fail without the fix. `PendingMoveTest.drainEndsInAPartialPartitionBeforeTheFinalization` covers OUTAGE-732 at cluster version 4.

**Cost.** Until `finalize-upgrade`, and only while the two shares differ, up to twice the searches and proposals for planned moves. The refused proposals count against the rate of moves. Not measured.

**Limit.** While an owner still runs 0.4.0, a partial partition can leave slots in no share, as in a cluster of 0.4.0 alone (OUTAGE-732). That ends with the partition or with the upgrade of that owner.
