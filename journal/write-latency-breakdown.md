# The latency of one write in simulated time

## Problem and method

On the reference cluster, the worst region's commit p50/p99 was 67/79 ms at 700 writes/s and 74/100 ms at 20,000, against a p99 target of 80. Installation took
88/125 and 101/147 ms, and a planned transfer paused writes for 114 ms. The question was how much of that the protocol's own waits cause.

A temporary patch gave the [whole-controller simulator](../docs/testing.md#simulators) the reference round trips, and timestamped each write's proposal and append.
It ran 48 members with the leader in Denver, W = 25, syncs of 1 to 2 ms and 0.5 ms one way inside a region. Reserves arrived at random controllers, for 6 s at
700 writes/s and for 0.8 s at 20,000. Each figure is one seed, in ms. Tasks take no time, so the figures contain no CPU time, queueing or collection pause.

## Breakdown

Means for Miami, the worst region:

| Stage | Kind | 700 writes/s | 20,000 writes/s |
|---|---|---|---|
| Origin's proposal pacer | Timer, 3 | 0.2 | 1.4 |
| Miami to Denver | Propagation | 21.5 | 21.5 |
| Admission and the leader's batch pacer | Timer, 3 | 1.5 | 1.5 |
| Denver to the region of the 25th acknowledgement, and from there to Miami | Propagation | 26.5 | 26.5 |
| Sync (1.4), relay's wait for its members (1.0), notice hop and jitter (the remainder) | Disk, timer, hop | 3.2 | 3.1 |
| **Commit, mean** | | 52.9 | 54.1 |
| Commit p50/p99 | | 52.9/55.3 | 54.0/57.1 |
| The same on the reference cluster | | 67/79 | 74/100 |

Propagation is 48, the three timers together 2.7 to 3.9, and the sync and the local hop about 2. The other regions have the same 5 to 6 above their propagation
floors: Seattle 46, Los Angeles 43.5, Denver 26, Dallas 34.5, Chicago 40.5, Atlanta 44.5 and New York 45.5.

The reference cluster is 14 to 20 slower at p50, and 24 to 43 at p99. That difference is in what the simulator omits, which this experiment cannot attribute;
[commit-latency.md](commit-latency.md) measured tunnels and collection pauses on such machines.

The worst region's installed p50/p99 was 72/76 and 74/78, and syncs that take no time changed it by at most 0.3. That run had only 16 switches, which execute
commands at once, so it is not comparable with the reference network.

## Options

Each by itself, at 20,000 writes/s, for Miami:

| Change | Commit mean | p99 | Messages/s at the leader |
|---|---|---|---|
| None | 54.1 | 57.1 | 23,100 |
| A relay sends its batch when the last member acknowledges, also after a partial batch | 54.0 | 57.0 | 23,100 |
| Relays send notices without pacing | 54.1 | 57.0 | 23,100 |
| Relays do not wait for their members | 53.1 | 56.1 | 33,800 |
| Origins send proposals without pacing | 52.9 | 54.7 | 38,800 |

None was kept. The two that add no messages gain at most 0.1, and the others gain about 1 for 46 to 68% more messages at a leader whose host is packet-bound.

I had expected a late acknowledgement, which waits for a second relay timer, to cost up to 1. With six members per region, the 25th acknowledgement is the
first of the fifth region, so it is in the first batch. I had also expected hops of 1.25 instead of 0.5 inside a region to explain part of the difference.
They added 0.1 to the mean commit, and 4 to the mean installation.

## Transfers

The longest time without a reply in any one region, at 8,000 writes/s. No write failed.

| Successor | Gap | Its round trip to a majority |
|---|---|---|
| Denver | 57 | 26 |
| Denver, with syncs of 4 to 8 | 66 | 26 |
| Dallas | 60 | 28 |
| Seattle | 90 | 43 |

With the normal syncs, the gap is within 5 of two round trips to a majority, one for the vote and one for the first commit, so no timer is worth removing. Only overlapping the
vote with the old term would shorten it; [leader-succession.md](leader-succession.md) says why that was not built.
