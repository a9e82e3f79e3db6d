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
