# A quorum policy that settles in 3 s and does not oscillate

## Problem

A large W makes reads local and writes slower. The break-even mix on the reference round-trip times is roughly one read
to two writes. Near it, counting noise alone can flip the choice, and each flip costs a lease wait.

## Options

| Option | Result |
|---|---|
| Thresholds on the read share | Not built: the right thresholds depend on the round-trip times and on where the clients are. |
| Predicted latency with a fixed margin | Rejected on paper. With 50 operations in the window, the standard deviation of the read share is 0.07, about the width of an 8% margin. A margin wide enough for low rates would miss the 10% target at high rates. |
| A longer window at low rates | Rejected: it does not settle in 3 s. |
| Predicted gain minus two standard deviations, with a 5% margin | Chosen. In `PolicyTest`, no constant mix from 20% to 60% reads, at 5 to 5,000 operations/s, changes more than once in 20 s. It also gives a natural minimum of about 5 reads per window. |

A workload that really alternates defeats any margin, so raises are delayed by a decaying count of recent changes. With a
half-life of 15 s and 2.5 tolerated changes, a workload that alternates every 2 s still caused 22 changes in 60 phases,
above the test's limit of 20. A half-life of 30 s with 3.5 tolerated changes passes, and phases of 10 s still settle within 3 s.

## Other choices

- The smallest W among near-equal pairs wins, since it tolerates the most failures.
- The reads that fence a switch are not counted. They come in bursts during failover, which is the worst time to raise W.
- Weak sizes are decided by each controller, because the minority side of a partition has no leader. Their pins are log
  entries, because gossip would need its own storage and its own rule for conflicts.

[policy-stability.md](policy-stability.md) has the later changes, for failures, recoveries and the leader's region.

## As built at commit 9f978fd3

### Strong classes

Each controller reports to the leader its read and write counts, and its lowest round-trip times of the last
30 to 60 s, which queueing does not inflate. From the counts of the last 1.2 s, the leader predicts the mean latency of
every pair (W, N - W + 1). A read costs the round trip to its furthest replica, plus 0.25 ms per peer.
A large W also has two costs:

- **Writes.** A reply waits until W replicas hold its decision. That overlaps the installation, since switches act on the commit, and restoration never waits for W.
  The wait counts four times as much as a read, so an even mix of reads and writes keeps the majority.
- **Failovers.** If more controllers fail together than are live beyond W, failovers and replies wait for their leases to expire.
  A raise must save 300 ms of read latency per second, divided by the number of live controllers beyond W.

The best pair has the smallest W whose cost exceeds the lowest by at most 3% of the mean latency. With 8 regions of 6 and only reads,
that is (43, 6) at 30 reads/s, (45, 4) at 240 and (47, 2) at 3,000.

| Condition | Action |
|---|---|
| No more than W controllers are live, confirmed and not [stalled](stalled-disks.md#stalled-replicas) | Change at once to the best pair for those that remain |
| No linearizable read for 5 s | Return to (M, N - M + 1) |
| The best pair saves at least 5% and 0.4 ms, beyond two standard deviations of the counts, for 0.8 s (0.6 s if W is lower) | Change to it |
| The predicted write latency of a region exceeds [`write_budget_ms`](../docs/configuration.md#configjson) | Lower W after 0.6 s; a raise must fit 95% of the budget |
| A majority is within 1 ms of every reader's nearest peer | Keep (M, N - M + 1), since there is nothing to gain |

A pair leaves one live controller beyond W, so R >= 2 and one crash never stalls writes (see [MINOR-36](../docs/known-issues.md)). Several at once stall them,
and the failover of their switches, until the leases have expired after about 0.7 s. A pair leaves two while a controller
is down that failed within 10 s. A raise needs continuing reads. When a controller returns while others of its region
are still missing, raises wait for those, for at most 15 s, so a recovery causes one change. After more than about 4 changes
in 30 s, raises wait longer, up to 32 s; lowering is never delayed further.

### Weak classes

Each controller decides for itself, so the policy also works on the minority side of a partition. It takes
the first row that fits a cluster-wide budget of 2,000 direct messages/s, at 2(W - 1) per event. An event is a port
that goes up or down; changes of owner and late switches do not count.

| Condition | `topology` (W, R) | `load` (W, R) |
|---|---|---|
| The local view has been older than 400 ms for 1 s, and not below 330 ms since | (1, 2) | (1, 1) |
| Fewer controllers are down than the region has live ones | (live, N - live + 1): reads intersect writes | (2, 1) |
| Partition, loss of a region, or a moderate event rate | (3, 1) | (2, 1) |
| Event storm | (1, 1) | (2, 1) |

A view that is late again within 30 s stays in the first row until it has been timely for 30 s.
Sizes are capped by the live controllers of the region, except in the second row. W shrinks at once, and grows
after 1 s within half of the budget. Like a raise of a strong class, the second row waits for the rest of a returning region.

With 12 simulated controllers in 4 regions and 95% reads (`AdaptiveQuorumTest`), a read takes 0.6 instead of 21 ms, and an installation 80 instead of 82 ms.
[The adaptive-quorums benchmark](figures-adaptive-quorums.md) checks the policy against pinned settings.
