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
