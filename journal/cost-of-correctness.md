# What the correctness fixes of 0.2.0 cost

The fixes since release 0.1.0 (0f80cf2) had been tested only in small clusters. These runs have the reference size, on an otherwise idle virtual machine with 32 cores.
[Performance](figures-one-machine.md) has the commands. "Host wait" is the total time for which the virtual CPUs waited for the shared host.

## Storm

Each row is one run; only 0f80cf2 and 27276e6 shared a machine. Times are p99 in seconds. Every history passes `check`.

| Commit | Reads refused | Calm install | Healthy install | Topology read | Restoration | Most writes of an ingress rule | Host wait, s |
|---|---|---|---|---|---|---|---|
| bd92ef7 | 11 | 0.067 | 5.2 | 2.3 | 11.8 | 17 | 10 |
| 95ca1ff | 2 | 0.134 | 4.6 | 2.6 | 15.1 | 12 | 333 |
| 0f80cf2 | 0 | 0.086 | 1.8 | 0.9 | 7.5 | 3 | 55 |
| 27276e6 | 0 | 0.067 | 3.6 | 1.0 | 9.9 | 23 | 3 |
| a959244 | 3 | 0.094 | 3.9 | 2.5 | 11.4 | 3 | 16 |

| Change | Evidence |
|---|---|
| e13fdaa: a read made its last attempt just when a late feed delivered outages that it could not show yet. 799876e then replaced that mechanism | `EventStormTest.pausesOfOwnersDuringAStormRefuseNoRead` failed before it |
| fd44f79: the status scan compares port speeds only after they change, and equal switch details are shared | Each controller looked up 240,000 speeds a second in a storm. The lookups for replies had 25 of 1,224 log thread samples with 4 controllers |
| 27276e6: a failure scan gets the avoided switches once, and not for each link | In a storm with 4 controllers, scans had 59 samples against 5 in 0.1.0, with 32 in that lookup |
| a959244: the tick of a healthy switch skips its refusal probes | 103 samples in the profile below |

None was timed alone, and single runs cannot show gains of this size. The storm remains slower than in 0.1.0, and can still refuse reads.
A shortage of CPU is the likely cause, but the remaining refusals were not traced.

The other scenarios passed. On bd92ef7, failover took 1.42 s, attrition had a gap of 0.62 s, the overload reached 10,377 and then 12,291 writes/s, and
560 of 61,781 requests failed in the partitions. On a959244, failover took 1.72 s and attrition had a gap of 0.62 s.
In that run one switch briefly had the condition for a refused `MASTER` request of epoch 1; one run of 0.1.0 logged the same warning.

## Alternating runs

| Commit | Calm installed p50, p99, ms | Restored p50, p99, s | Writes/s in overload | `local up`, s | Log threads, CPU s | Host wait, s |
|---|---|---|---|---|---|---|
| 0f80cf2 | 48, 102 | 2.3, 5.3 | 10,286 | 49 | 437 | 219 |
| fd44f79 | 49, 89 | 3.4, 6.1 | 8,883 | 44 | 530 | 30 |
| 0f80cf2 | 32, 58 | 2.1, 4.5 | 13,368 | 31 | 454 | 35 |
| fd44f79 | 31, 54 | 2.2, 4.8 | 11,848 | 38 | 544 | 3 |
| 0f80cf2 | 27, 59 | 1.9, 4.3 | 13,891 | 27 | 458 | 3 |
| fd44f79 | 34, 62 | 2.9, 5.5 | 11,229 | 37 | 533 | 3 |

## Profile

The guess that one function explains the difference was wrong. These are `jdk.CPUTimeSample` counts of 10 of the 48 controllers, during 25 s at 5,000 requests/s, in one run each.

| | 0f80cf2 | 255730a |
|---|---|---|
| Log threads | 2,600 | 3,425 |
| Switch threads | 5,239 | 5,262 |
| API threads | 565 | 626 |
| Writes to peer sockets | 844 | 1,014 |
| Parsing consensus messages, which now state their origin | 91 | 232 |
| Applying requests, with fences and label counts | 443 | 580 |
| Runtime record | 0 | 59 |
| Consensus tick, with announcements | 27 | 84 |
| Foreign rule audit | 0 | 71 |

Each controller now sends every peer two announcements a second, and verifies its inventory and epochs with two quorum reads every 0.8 s.
Fewer such messages are the next thing to try. They were kept, since peer discovery and `inventory_age_ms` depend on their periods.

## Interfaces

These are the medians of 0f80cf2 in milliseconds, from one run just before [that of a959244](figures-interfaces.md#interfaces).
At the reference size, `topology convert` rose from 1.8 to 2.8 s and `topology load` from 2.3 to 3.9 s; neither was profiled.
The load of a switch also rose, but an earlier build already took 44 and 59 ms for it.

| Feature | Small: gRPC | HTTP | CLI | Reference: gRPC | HTTP | CLI |
|---|---|---|---|---|---|---|
| Reserve | 9.2 | 10 | 281 | 16 | 21 | 317 |
| Resize | 9.3 | 8.8 | 298 | 11 | 12 | 326 |
| Release | 9.3 | 8.0 | 306 | 15 | 13 | 316 |
| Get | 3.8 | 3.9 | 300 | 4.6 | 3.5 | 313 |
| Owner | 2.5 | 2.0 | 311 | 2.9 | 2.3 | 337 |
| Status | 1.6 | 1.3 | 343 | 2.3 | 1.7 | 331 |
| List all reservations | 15 | 8.6 | 417 | 1,816 | 1,419 | 3,267 |
| The same with `--json` | | | 503 | | | 3,796 |
| Links of a switch | 1.6 | 1.3 | 326 | 1.8 | 1.5 | 405 |
| All links | 4.0 | 4.1 | 395 | 307 | 295 | 1,874 |
| Topology of a switch | 1.1 | 0.8 | 486 | 1.9 | 1.4 | 546 |
| Topology of a region | 1.1 | 0.9 | 482 | 21 | 28 | 745 |
| Whole topology | 1.9 | 1.3 | 459 | 120 | 78 | 1,143 |
| Load of a switch | 1.2 | 1.1 | 323 | 13 | 5.2 | 466 |
| Load of a region | 1.9 | 1.5 | 393 | 101 | 85 | 867 |
| Whole load | 6.7 | 5.6 | 416 | | | |
| Watch snapshot: reservations | 16 | | | 1,020 | | |
| Watch snapshot: owners | 2.5 | | | 53 | | |
| Watch snapshot: topology | 3.0 | | | 634 | | |
| From a reserve to its watch event | 11 | | | 11 | | |
| `topology convert` | | | 570 | | | 1,761 |
| Loading an unchanged topology | 9.2 | 21 | 688 | 554 | 780 | 2,333 |
| Backup | 14 | | 429 | 853 | | 1,660 |
| `--version` | | | 212 | | | 255 |

## Partition and overload on 2f80d8a

One run of each at the reference size, with seed 13, met every expectation and passed `check`. In `partition`, 143 of 61,781 requests failed
(92 `OUTCOME_UNKNOWN`, 48 `STALE_VIEW`, 3 `NO_QUORUM`), and the longest gap in writes was 8.8 s. `overload` completed 14,914 and then
17,438 writes/s, against 10,400 to 12,300 for bd92ef7. The two builds were not timed alternately, so the host may explain that difference.
