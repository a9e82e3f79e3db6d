# OUTAGE-904: after the upgrade, a state within its limit was not restored

**Found by** an independent model tester of the operator's tools. It was a regression of the fix of [CRASH-631](CRASH-631-growing-records-exhaust-the-heap.md), and never released.

**How it showed.** A cluster of 0.4.0 held two-way protected reservations up to 75% of its limit. After the upgrade it was at 155%. A link failure left a path `DOWN` beside a free detour, and no standby path was replaced.

**Cause.** 0.4.1 counts the ingresses of reverse and standby legs. The same estimate limits longer paths and new standby paths, so a stricter limit for admission stopped the repair of what was already admitted.

**Fix.** Those bytes limit only new reservations, new protection and the inventory. A longer path, and the replacement of a lost standby path, use the estimate of 0.4.0.
They are rules, and an owner that lacks the room for its rules [loads its tables in turn](../state-limit.md).

| Option | Why not |
|---|---|
| An upgrade step to raise the heap | A reader who misses it loses restoration, and `status` of 0.4.0 had shown no problem |
| Store the excess at `finalize-upgrade` | It depends on the heaps, which the log does not know, and mixed clusters have the bug before that |

**Test.** `UpgradedStateLimitTest`.

**Cost.** Such a cluster still refuses new reservations until its heap is raised; the upgrade steps say so. A full state of two-way reservations may grow further by longer paths than before this fix, but less than in 0.4.0.
