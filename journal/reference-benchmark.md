# One script for the measurement on separate hosts

## Problem

The runs of [wan-measurements.md](wan-measurements.md), sections 1 to 12, were assembled by hand. Each phase started 8 new `bench` processes, which took 14 to 30 s
and began up to 8 s apart, so faults fell into the wrong phases. Several runs kept no history, and restoration covered one region. The published figures
came from an old commit, because nobody could afford to repeat them.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Who starts the processes | One driver that sends commands to the hosts. It needs a particular remote shell, and a fault then includes that shell's delay | Every host runs the same command and derives its actions from a copy of the plan |
| When the load starts | A fixed time. Start-up and preload took 40 s in one run and 57 s in another, so the time is either wasteful or too early | Barriers, which return a common time. `bench --shard` takes part through its standard input |
| Who is the leader for a fault | A lookup at the time of the fault: a fast successor could see itself as the leader and inject the fault again | Every host asks its controller 1 s earlier. `merge` fails unless the expected number of hosts acted |
| Probes and traces | Each `bench` sends its own, as before. Eight of them add 640 linearizable reads/s to a phase of 700 writes/s, which the quorum policy would act on | The shards divide one process's probes |
| Restoration in all regions | Every shard reads all ingress events all the time: 8 copies of each write's event from the emulators' only thread | Shards read them from 3 s before a planned failure until their reservations are restored |
| Percentiles | Merged histograms | The worst load generator, since the targets are for the worst region |

Only the chosen options were built.

## Measurements

- At the reference size, all switches were reconciled 27 to 36 s after the start, and the preload ended after 40 to 57 s. All load generators reported the same origin, to the millisecond.
- One load generator offered 35,000 writes/s with a schedule lag p99 of 1 ms, on 2.2 cores, of which its dispatcher took 0.5. Eight therefore suffice for 200,000. The cluster of that test, 5 controllers, refused 40% of them.
- `check` took about 30 s for 5.9 million calls on 8 cores.
- The final audit and the upload took 50 s. The audit read the tables of 64 emulators in turn, with one round trip per page. With 16 at a time they took 27 s, for a quarter fewer reservations.

## Wrong guesses

- I expected the emulators to limit the load. Their switch threads were 25% busy at 700 writes/s and under 40% at 80,000, because rule changes share barriers and packets as the rate rises.
- The first version of the three-host test drained the leader 6 s after a partition had healed. On two saturated cores the cut-off controller did not answer yet, and the drain was rightly
  refused for lack of a majority. The test now has the same faults with the transfer first.
