# Slow hosts

**Problem.** A controller that answers late is alive for every detector. On shared machines, hosts that lost half their CPU slowed every region, because such a controller
still led, relayed, and owned switches on other people's paths. The stall detector sees only lags above 1 s.

## What to measure

| Signal | Why not |
|---|---|
| The failure detector's round trips | They run on the switch thread, which a takeover or a restoration keeps busy for seconds. Moving those switches would move the load, and degrade the next owner |
| The leader's acknowledgement times | They cannot tell a slow leader from slow followers, and a slow relay hides its region |
| The controller's own scheduling delay | It misses the network |
| **Round trips between consensus threads** | Chosen. That thread has the same work at every follower, so its delay is the host's or the network's |

Probes between all pairs would be 38,000 messages a second with 48 controllers. Four neighbors each make it 3,200, and still give every observer three others to compare with.

## Who decides

A verdict in the log, like a drain, needs a working leader, which may be the slow one. A verdict that every controller computes from gossip differs between them near the threshold.
So the neighbors report to all, and the slow controller keeps the timer and announces the result until that ends.
The limit of a third applies where announcements are read, so concurrent ones need no coordination.

Every consumer is a filter in an existing choice: the drain's path in ownership and in the policy, the stalled leader's transfer, and the order of relays.
A degraded controller refuses nothing. A bit in its results makes the Java client read its status, and then prefer others.

## Results

`SlowHostTest`: 9 controllers in 3 regions, 100 reserves/s in simulated time. The calm installed p99 is 67 ms.

| Fault | Installed p99 from 3 s on |
|---|---|
| 150 ms of delay at the leader, a log relay or a view relay | 67 ms |
| Running for 10 of every 100 ms; first version | 230 and 290 ms |
| The same; final version | 66 and 67 ms |

`failure-scenario slow`, single runs on a busy machine; no request failed, and each history passed `check`. A calm p99 above the later one is that machine's noise.

| Cluster | Fault | Calm p99 | From 3 s on |
|---|---|---|---|
| 16 controllers, 6,000 switches, 500 requests/s, before reports went to all | 150 ms at the leader | 250 ms | 272 ms |
| 6 controllers on 4 cores, 300 switches, 100 requests/s | 150 ms at the leader | 655 ms | 523 ms |
| The same | A tenth of a core | 559 ms | 366 ms |

No build without the mechanism was run with these faults. Between the fault and the verdict, the p99 was 1.1 to 1.6 s.

## What failed

- **Probes every 100 ms** were in step with the quota's period, so each neighbor saw one fixed phase of the stall, and too few saw over 40 ms. The echo also named the newest probe, which has waited least.
  Probes now go every 60 ms, and the echo names the oldest one. The two changes were not measured separately.
- **The first test passed with that bug**, because a third of its switches waited 400 ms for their flow cache, which set the p99. Its switches now have none.
- **Only the slow controller announced the verdict.** A real process with a tenth of a core had a backlog, and its consensus thread hardly ran, while its switch thread kept it alive. It was degraded only after about 7 s, and then intermittently;
  the installed p99 was 4.5 s and 50 requests failed. The simulator's tasks take no time, so it could not show that. Reports now go to all, and an unanswered probe counts as a delay.
- **Avoiding every controller that is not ready** also emptied one that only lacks descriptors for more switches (OUTAGE-47). An existing test caught it.

## Limits

The baseline is a controller's own shortest round trip, so a host that is distant from its start is not degraded. A comparison within a region would find it, but a region's name promises no distance.
A leader whose uplink is saturated looks slow, and so would its successor; the doubling hold time and the limit of a third bound that rotation.

## As built at commit 9f978fd3

### Slow hosts

Each controller measures the round trips from its consensus thread to four neighbors. A neighbor is slow if the median of the last second exceeds the shortest one by 40 ms plus four times
the median excess of the other neighbors; an unanswered probe counts with its age. A controller that most of its neighbors find slow for 0.5 s is **degraded**.

| A degraded controller | |
|---|---|
| Loses | The leadership, its relay roles, its switches as in a drain, and its share of W. It is not ready, so load balancers and the Java client prefer others |
| Keeps | Its vote and its log. It answers every request that still reaches it |
| Shows as | `degraded_reason` and a problem in every controller's `status` |
| Recovers | 10 s after it was last slow. Each relapse within 10 minutes doubles that, up to 320 s |

Nobody is degraded while more than a third of the controllers would be, or the others would be no live majority. A longer route counts as normal after 10 to 20 minutes, and one that
exists from a controller's start does so at once.

## A late feed

**Problem.** At national size, two hosts that had lost half of their CPU kept their spines. Their consensus threads were timely, their feeds were stale in every second reading, and 3.4% of the restorations waited 6 to 15 s for them
([where-the-time-goes.md](where-the-time-goes.md)).

| Signal | Why not |
|---|---|
| The age of a feed at its observers | A slow relay makes the feeds of its whole region late, and a slow observer sees all feeds late |
| The lateness of every controller, sent to all | 4,500 more messages a second with 48 controllers, exactly when the machine is saturated |
| **The age of the controller's own watermark, sampled by its consensus thread** | Chosen. It also grows while the switch thread does not run, and its count fits in the existing probes |

The objection of the first table still holds: this load can move with the switches. Two conditions answer it.

- The feed must be over 400 ms old in at least 3 of 16 samples in each of five consecutive seconds. A takeover makes a feed late for up to 3.3 s.
- Its count of late samples must exceed four times that of *every* neighbor. The neighbors by id are mostly in the same region, so slow switches of a region degrade nobody, and neither does a saturated machine.
  The price is that two slow hosts that are neighbors hide each other: 4 of 47 pairs with 48 controllers.

`failure-scenario late-feed` puts a follower's switch thread on a core with busy loops. 4 controllers, 400 switches, 100 requests/s on 5 shared cores; one build with the verdict switched on and off, one run per cell.

| Busy loops | Verdict | Calm installed p99, ms | From 8 s on | Failed requests |
|---|---|---|---|---|
| 32 | Off | 75 | 1,058 | 0 |
| 32 | On | 59 | 69 | 0 |
| 64 | Off | 88 | 6,861 | 19 |
| 64 | On | 74 | 610 | 0 |

With 64 loops the failure detector lost that controller at times, so its roles came and went, and the verdict reached the others only after about 8 s. That run missed the limit of 1.5 times the calm p99. The scenario then got 32 loops,
with which the controller stays alive, as the national ones did. That weakened the test, and it has 64 again.
On 3 cores and 7a2d1c8d, two runs with 64 loops had a p99 of 284 against a calm 193 ms, and 243 against 91, which misses the limit. A control whose loops starved no thread missed it too, with 307 against 138, since they take a third of those cores.
So the scenario needs more cores. In the second run the controller lost its switches after 1.7 s, and no request failed.
The verdict takes 5 s, so it misses the 3 s that the other slow hosts meet, and the p99 until then was 2.5 s.

Two runs of a sixth of the standard run, which saturate their cores, degraded nobody: no feed was late for five consecutive seconds. Neither the national case nor the logs of the standard run were examined with this change.
An owner that is late for over 5 s only because one restoration fills its switch thread would be degraded too, and its switches would move in the middle of that restoration.

`failure-scenario slow` at the same size, seed 4532, with a load average of 110 to 160 on the host: the delayed leader met its limit, no request failed, and the histories passed `check`. The follower with a tenth of a core **missed the limit**,
with an installed p99 of 509 ms against a calm 76 ms. With this verdict and [the ages at a write's arrival](late-feeds.md) both switched off, it missed it too: 2,470 against 51 ms. The cause was not traced.
