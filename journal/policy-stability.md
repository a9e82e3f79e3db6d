# One change of the policy per cause

## Problem

With 48 controllers on separate machines ([wan-measurements.md](wan-measurements.md), sections 6, 7 and 9), the `topology` W went
1, 3, 1, 3, 48, 3 during the loss and recovery of a region. The `reservation` quorums followed each restarting controller for 6 s. The leader stayed
in Atlanta, and moved three times while regions began their load. The policy took 11% of the leader's log thread.

I repeated the five phases with 24 controllers in 8 regions on one machine, with the reference round-trip times between regions and none inside one.
Other jobs kept the machine at a load average of 40 to 170, and these runs had 18 of its cores. They therefore show the policy's decisions under heavy noise, but
their latencies cannot be compared: the same sizes gave a `topology` read p50 of 3 ms in one run and 34 ms in another.

## Causes and choices

| Cause | Evidence | Choice |
|---|---|---|
| Every switch report counted as a topology event | I expected changes of owner. But the old policy also saw 46 to 136 events/s with no fault and no link changing, which leaves the exclusions of late switches as the likely source | Count only ports that go up or down |
| Queueing inflated the round-trip times | The predicted slowest write rose from 83 to 102 ms, above the budget, and lowered W although the mix had not changed | Report the minimum of 30 to 60 s, and take the minimum per pair of regions |
| One threshold for a late view | `load` changed 5 times in one phase | Late above 400 ms, timely below 330 |
| Each returning controller allowed a raise | Section 7 | Raises wait for the rest of a returning region, for at most 15 s. A quiet period of 2 s was rejected on paper: restarts under load took 5.5 to 13.6 s |
| A failure lowered W to the majority, and a raise followed | By design | Lower directly to the best size. The lowering waits about 0.7 s for leases, and further failures in that time replace its target |
| A new leader has heard only from a majority, which looks like 23 failures | Followers reported 2 to 15 confirmed controllers just after elections | A new leader decides nothing for 0.4 s |
| The leader's cost weighed the mean and the p95 equally | The floors (worst region, mean) are Denver 48.0, 41.1; Dallas 52.0, 40.0; Chicago 55.0, 39.4; Atlanta 56.5, 37.9 | The p99 plus a fifth of the mean, and a margin of 4% instead of 10%, which the minimum round-trip times allow |
| The leader followed 1.2 s of demand | Section 9 | Each controller keeps 60 s of write counts. A young load may move the leader only to the best region for all regions. Keeping this state at the leader was rejected on paper: each new leader would assume load from all regions, and move back |

`PolicyTest` runs the 48 policies in simulated time. With the recovery wait, the second age threshold, the new leader's delay and the rule for young
loads removed, 13 of its first 28 cases fail, and the leader moves up to three times.

## R = 2 or more slack

The model had no cost per peer, so all sizes inside a region were equal. It now adds 0.25 ms per peer, and read-heavy `reservation` load gets (47, 2).
On separate machines R = 2 is about 0.5 ms faster than R = 4. The price is that two simultaneous failures stall writes until W is lowered: 846 ms with three of 24 controllers
paused at W = 22, and 1,026 ms with three killed at W = 23 and a load average of 143. One failure stalled them for 226 ms (a paused follower) and at most 508 ms (a killed leader).

`ownership` first got (N - 1, 2) too. Its lowering after the loss of a region took 0.78 s, and a failover of several owners would wait for that. It now keeps
the largest slack at the same distance, (43, 6), so its reads may be slower than with a pinned R = 4.

## Results

Each row is one run at 300 requests/s. The columns count the pairs of a phase and a class, of 20.

| Policy | Load average | Settled within 3 s | Without oscillation | Slowest strong class |
|---|---|---|---|---|
| Old, at 600 requests/s and 4,000 events/s | About 70 | 9 | 11 | 3.6 s |
| Old | 70 at the start | 8 | 11 | 7.2 s |
| New, at 2,000 events/s | 76 to 49 | 20 | 20 | 2.1 s |
| New | 140 to 90 | 20 | 20 | 2.1 s |
| New | 43 to 89 | 20 | 19 | 2.9 s |
| New, evaluated every 200 ms | 77 to 143 | 12 | 16 | 3.6 s |
| The same again | 76 to 140 | 10 | 13 | 5.0 s |
| Also with a hold-down for a late view (the default) | 95 to 79 | 18 | 20 | 3.0 s |

In the two runs before the last, writes took over 1 s for lack of CPU. The view really became late and timely again, and the weak classes followed it with up to 5
reversals in a phase. A view that is late twice within 30 s therefore now counts as late until it has been timely for 30 s. The last run had only one late period, at the end of the
storm, which caused both of its late changes; so only `PolicyTest` has exercised the hold-down.
The strong classes changed at most once per phase in every new run.

## Cost

The model works on 8 regions instead of 48 controllers, round-trip times travel once per second as a packed array, and reasons are formatted only for a change.
Profiles of 15 s of the leader's log thread, with 24 controllers:

| Version | Samples of 1 ms in the policy | Share of the thread |
|---|---|---|
| Old | 256 | 9.0% |
| Regions instead of controllers | 152 | 6.5% |
| Also every 200 ms, and the leader rule once per second | 60 | 4.4% |

The last figure is 0.4% of the elapsed time, and does not grow with the request rate. It was not measured with 48 controllers. A separate thread was not built: collecting
the measurements and parsing the reports, two thirds of the cost, would stay on the log thread.

## 48 controllers on separate machines

Commit ca11099 ran the benchmark once at the reference size and 8,000 requests/s.
60 of its 69 conditions passed. The table has the mean of the p50s over all requests, in ms:

| Phase | Policy | Majority | Read-optimized | The policy's `reservation` (W, R), and its settling time |
|---|---|---|---|---|
| Read-heavy | 12.0 | 44.0 | 13.3 | (47, 2), 2.0 s |
| Write-heavy | 112 | 122 | 149 | (25, 24), 1.9 s |
| Storm | 114 | 131 | 253 | Unchanged |
| Region lost | 34 | 53 | 1,317; no write succeeds | (38, 11), 1.3 s |
| Recovery | 11.4 | 43.2 | 13.4 | (47, 2), 1.0 s |

| Condition | Target | Measured | Met |
|---|---|---|---|
| Linearizable reads against majorities | 10x | 6.0x: 6.6 against 39.7 ms | No |
| The same with each client on a controller's machine, in a separate run | | 9.6x: 3.6 against 34.4 ms. Reservations alone: 10.0x | |
| Latency against the better pinned setting | 1.1x | At most 0.98x for `reservation`, `topology` and `load`. `ownership` reads: 1.20 to 1.35x in four phases | Partly |
| Settling | 3 s | At most 2.0 s, except 4.2 s for `topology` and `load` after the loss of the region | Partly |
| Oscillation | None | None, except for those two: the worst controller's `topology` went from (3, 1) to (1, 2) and back, and its `load` from (2, 1) to (1, 1) and back | Partly |
| Write gap after a kill at the largest W, 47 | 1 s | 573 ms, including a kill of the leader (commit d5bdc65) | Yes |

- A read takes two round trips inside a region, which leaves little of the 6.6 ms. A client beside a controller saves one of them.
- `ownership` uses (43, 6) and not (45, 4), so that five owners can fail without a resize. Its reads wait for the whole region.
- The weak classes react when the view is late, as it was for a few seconds after the region was lost.
- No request failed with the policy or with majorities. With the read-optimized pins, 14,800 did.

## 48 controllers on one machine

`ownership` now has the same cost per peer as `reservation`, and so gets (47, 2). That gives up the slack described above. The failover of five paused owners on one
machine took 2.5 s, against 2.7 s on an earlier build; it was not measured on separate machines. The rule for the weak classes is unchanged, so their reversal above
can recur if the view is really late. `local up --wan` now applies the 1 ms inside a region, without which the speed-up would be overstated. All runs had 6,000 switches.

| Run | Conditions passed | Read p50: policy, majority, ms | Speed-up |
|---|---|---|---|
| 2,000 requests/s, no warm-up run, a build beside its start | 69 | 3.6, 46.8 | 12.9x |
| Only the reads, 6 s each, on those processes | | 2.5, 28.4 | 11.4x |
| 1,000 requests/s after a warm-up run (73ca52a) | 68 | 3.1, 29.4 | 9.6x |
| The same, and `bench` wakes when a request is due (41b86c9) | 69 | 2.8, 29.3 | 10.6x |

I discarded the first run: its majority reads were 18 ms slower than on a quiet machine, which flattered the policy. The last gain is in the load generator, not the product.
It slept in ticks of 0.5 ms, and that delay counts as latency; its p50 fell from 0.3 to 0.1 ms.
