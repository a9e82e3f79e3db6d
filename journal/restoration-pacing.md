# Restoration: what slowed it, and how it is paced

## Problem

Restoring 20,000 reservations over the WAN took 1.10 s at p99, and 0.51 s in an earlier run. In the first seconds of a storm, new requests took up to
1.5 s ([wan-measurements.md](wan-measurements.md)).

The setup is that of [conflict-repair.md](conflict-repair.md), on Clos at 2,000 requests/s. Each build ran three failures of the busiest switch in one
cluster; the builds did not alternate within a series. Eight controllers install six times as many rules each as 48, so with 20,000 affected the 14 cores are
saturated. The WAN has its own section below. Latencies are in ms.

## Causes

The first three are counted by `restore_attempts_total`; the others come from reading and from a profile.

1. Conflicts: 12 to 32% of the affected reservations in the small case, each costing another commit. The leader now repairs them.
2. Duplicates. Every 300 ms each controller restored a second share at once, although its own controller was doing the same. A record is now taken
   over only if two rescans find it, and nothing is scanned during a backlog.
3. The burst of rule changes made the view stale. Searches then failed, and reservations went through `DOWN` and a later rescan.
4. The pause after failed searches, added in 3120515, was four times the wall time of the batch, queueing included, and also delayed broken
   reservations that had a path. A slow scan likewise blocked the next for up to 300 ms, just when the other links of a failed switch were reported. Both are now
   token buckets, and only repeated searches are charged. Their share of the 1.10 s was not isolated.
5. A failed search ran up to three more to find a reason that restoration does not use. So did the search for an alternative path.
6. Scans decoded every record: 45 to 74 ms for 200,000, against 22 to 60 ms for testing the links in place.

## Results

"After" has all changes, and a window that started at 4,096.

| | Before | After |
|---|---|---|
| 2,300 to 3,100 affected: restored p99 | 561; 413; 448 | 499; 456; 292 |
| Conflicts | 364; 306; 736 | 0; 0; 0 |
| Duplicates | 1,170; 118; 568 | 24; 14; 6 |
| 16,000 to 21,000 affected: restored p50 | 2,589; 1,483; 2,152 | 2,228; 1,545; 2,073 |
| Restored p99 | 3,891; 2,413; 2,728 | 3,918; 2,877; 3,541 |
| New requests, installed p99 | 2,041; 1,395; 1,945 | 737; 553; 517 |
| Conflicts | 1,987; 3,548; 9,228 | 307; 0; 0 |
| Duplicates | 13,130; 7,084; 12,363 | 1,467; 844; 1,908 |
| Failed searches | 16,680; 7,537; 5,465 | 1,733; 514; 167 |
| Storm, first 5 s (4,000 events/s, 60,000 reservations, one run): new requests, commit / installed p99 | 1,853 / 2,404 | 286 / 890 |
| Its restored p99 | 3,078 | 3,135 |

On a saturated cluster the gain goes to new requests, and the tail of restoration is up to 30% longer.

## The window

A fixed window by itself, with the repair, 16,000 to 20,000 affected, in one cluster:

| Window | Restored p99 | New requests, installed p99 | Writes that met a stale view |
|---|---|---|---|
| None | 2,241; 2,710 | 1,931; 2,126 | 1,083; 867 |
| 8,192 | 2,882; 2,906 | 1,299; 1,210 | 674; 480 |
| 2,048 | 3,314; 2,818 | 593; 479 | 48; 1 |

A fixed 2,048 would need ten round trips of about 170 ms for 20,000, however fast the cluster. So the window adapts: it shrinks only while the latency shows that
queues exist, that is, while something else is the limit. The initial size was then raised from 4,096 to 8,192, to save a round trip on a cluster with spare CPU. That last step is by
reasoning: on a saturated cluster, expect the first second to resemble the fixed 8,192.

## The window on separate machines

With 48 controllers on their own machines at 20,900 writes/s, each failure affected 22,000 to 29,000 reservations. A temporary patch changed the sizes between
failures. In the second series the controllers had other JVM options, and their machines had been running for 15 minutes.

| Initial size, maximum, target latency | Restored p50 / p99 | New requests, worst region's commit p99 |
|---|---|---|
| 8,192; 16,384; 300, first series | 1,029 / 2,406; 737 / 1,604; 994 / 2,800 | 283; 259; 238 |
| The same, second series | 527 / 1,130; 620 / 1,572 | 241; 215 |
| 16,384; 32,768; 600 | 585 / 1,071; 366 / 813 | 356; 252 |
| No window | 498 / 689 | 263 |

A round trip takes over 300 during the burst, so the window halved just when it was needed, and new requests gained little. The sizes are now tripled
while the host has spare CPU. The window stays for saturated hosts, and for failures of more than 24,576 on slow switches.

## Shared search trees

In one thread at the reference size, with the busiest switch failed:

| | Clos | Mesh |
|---|---|---|
| Affected, and their distinct sources | 22,242; 7,738 | 21,166; 7,142 |
| In one share of 48 | 435; 360 | 475; 341 |
| One search, us | 18 to 28 | 48 to 82 |
| One Dijkstra tree, us | 6,000 to 9,600 | 9,100 to 11,600 |

A tree costs as much as 100 to 300 searches, and would serve 1.3 reservations, or 3 if shares were divided by source. A controller's whole share takes 8 to 39 ms
of searching. Trees were not built into the product.

## `DOWN` on the way

With 8 controllers at 20,000 writes/s on one saturated machine, `status` showed 8,000 to 10,800 of the 20,000 to 29,000 affected reservations as `DOWN` for some seconds.
The 3 to 142 that stayed `DOWN` are about as many as `bench` counts as unrestored, which explains that count.

I guessed a stale view. A temporary log line on a mesh of 6,000 switches at 1,000 requests/s showed otherwise: 1,722 of 1,739 first failures lacked capacity, and none
met a stale link. That run was not saturated, and I did not repeat it at the full size, so the cause there is open. Bookings of paths that are not yet retired are the other candidate.

The stale case was a defect anyway, since a `DOWN` reservation loses its bookings. It now waits up to 1.5 s. The first version had one timer per controller,
so a second failure inherited the time that the first had used; each record has its own now. The effect on the time to restore is not measured.

## The burst makes its own view stale

Polling the counters at the reference size (8 controllers, `wan.json`, 28 cores) settled the open cause. Within 0.2 s of a spine failure a quarter of the links
were stale. At 2,000 requests/s, 21,000 searches then failed for 22,000 affected reservations, and 2,400 proposals were duplicates. At 22,500 requests/s
half of the links were stale, and 5,664 reservations went `DOWN`. A stale feed also hid the failure itself, so queued records were dropped until a later scan,
and scans get 1% of the thread on a host that is short of CPU.

Restoration now acts on the last reports of live owners. Other options, by reasoning:

| Option | Verdict |
|---|---|
| Use the last reports first, without a search on fresh links | Saves a failed search, but chooses a silent switch although a fresh path exists |
| Use last reports of any age | A path through the other side of a partition would stay `COMMITTED` instead of `DOWN`, and need its own retry rule |
| The same for new requests | Not done. A new request loses nothing by waiting, and a broken reservation carries no traffic |

A temporary patch switched each change between failures in one cluster. The busiest switch differs between failures, so the cells are the restored p99 in ms
per 1,000 affected reservations (21,000 to 39,000). The host withheld up to 15% of the time.

| Reference Clos, 2,000 requests/s | Fresh states only | Last reports |
|---|---|---|
| With the window | 186; 108 | 153; 110 |
| Without it | 94; 82 | 91; 76 |

| Clos of 6,000 switches with 200,000 reservations | First round; second; third | At 2,000 rule changes/s |
|---|---|---|
| Fresh states only | 47; 48; 44 | 273; 395 |
| Last reports | 53; 44; 43 | |
| And a move keeps its meter | 60; 45; 30 | |
| And the old path's rules are deleted 1 s later (ceca7fd) | 68; 45; 38 | 389; 402 |

The first round ran from the last row to the first on cold JVMs. At this light load no change is clear of the noise by itself. I expected the delayed deletions to gain
30%, since they are nearly half of the commands. They gained nothing and were removed. The likely reason is that most minimum-delay detours use one remaining spine, which gets only
additions: 20,000 of them at 2,000/s are the 10 s measured. Keeping the meter stays, as one command at the ingress instead of three.

Two smaller changes were not timed by themselves. Another controller's share is taken over only if 90% of its affected records are unchanged, after which a mesh failure
had about 10 duplicates. A rescan that only retries `DOWN` records no longer tests the links of all others.

All of them together, 5961150 against ba01a8b, alternately on an otherwise idle machine of 32 cores, with a new cluster per run (reference Clos, seed 97, 8 controllers, `wan.json`, no history):

| | Before | After |
|---|---|---|
| 22,500 requests/s, 30,000 affected: restored p99 | 3,704; 3,770; 4,159 | 2,680; 2,510; 2,746 |
| Its p50 | 1,317; 1,767; 2,375 | 1,278; 1,268; 1,576 |
| New requests, installed p99 | 799; 549; 915 | 470; 508; 544 |
| 5,000 requests/s, 25,000 affected, the first failure: restored p99 | 2,744; 2,631; 2,607 | 2,285; 2,453; 2,414 |
| Its p50 | 1,161; 977; 1,086 | 1,274; 1,168; 1,140 |
| New requests, installed p99 | 934; 610; 754 | 952; 790; 998 |
| Before any failure, at 22,500 requests/s: commit p99 | 104; 129; 153 | 95; 104; 308 |

At the lower load the shorter tail costs some of the median, and new requests wait longer. The first run of 5961150 was disturbed by its host.

An independent review found three liveness defects in the first version, each now with a test: retries in a late view suspended the scanner, flapping links looked like progress
of a stalled share, and the last report of a released switch never expired.

### What limits it now

Without the window, all 22,000 moves commit within 0.45 s. The rest is switch I/O: the failed spine's region has one owner here, whose switch thread and emulator are both
about 90% busy, half of it in system calls. With 48 controllers that region has six owners, but the remaining spine still has one.

The first failure of a cluster is slower than the second (mesh: 2,244 and 2,375 against 1,506 and 1,654). I blamed deoptimization. With
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` the first took 2,107 and 1,896, and the second 1,662 and 1,758, so the options are not used.

On the shared machine at 22,500 requests/s with a history, single runs at ac3182a had a restored p99 of 4.8 s (Clos), 7.1 s (rings) and 7.7 s (mesh). At 73ca52a, with other seeds,
they were 5.8, 7.2 and 7.4 s. So the change shows no gain for rings and mesh on a saturated machine. The unrestored counts fell from 12, 142 and 3 to 3, 0 and 2.

## Searches of a failed restoration

A restoration without a path searched three times: in the fresh view, by the last reports, and with all uncertain links up. A failed search depends only on the links that it
tested, so the later two now run only if the first excluded an uncertain link. The first version of that change missed a view that is overdue for its staleness check
after a pause, and could mark a reservation `DOWN` without waiting; a review found it. The effect on the restoration time was not measured by itself.

## The window at national size

With 100,000 switches on separate machines, a failure of 77,000 paths had 27,000 proposed within 250 ms, which is the initial burst, and the rest at about 20,000 per second. With a region dead as well, 111,000 went at 12,000 per second.
State threads ran at a quarter of a core meanwhile. So the searches were fast, and the window was the limit: at a latency of about a second, it was late and held little more than its base of 4,096.

The window protects two things. The switches work in parallel, so the base is now a quarter of their number, which lets a burst cover the 150,000 paths of that size; at the reference size it rises to 7,500.
The leader is serial and sheds beyond 65,536 queued changes, so undecided changes have a limit of their own, 32,768. The effect on the time to restore, and on new requests, is not measured yet.

## As built at commit 9f978fd3

### Flap damping

Each failure of a port adds 1 to a penalty with a half-life of 4 s, capped at 4. The link is `damped`
from when the penalty exceeds 2 until it falls below 1. Two failures therefore never damp a link,
failures less than 4 s apart eventually do, and damping ends at most 8 s after the last one. A damped
link carries a new path only if no other path exists; its state is still reported as it is. A new owner starts with no penalty.
When a damped link fails again, a reservation that has no undamped alternative waits 1.5 s for it to return, before it moves or becomes `DOWN`.
