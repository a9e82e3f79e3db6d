# 48 controllers on a saturated machine: where the time goes

**Problem.** `benchmarks/scale-run` has a storm with a failed spine, and a partition of 20 controllers at 8,000 requests/s. 0.4.0 handled both worse than 0.3.0.

**Method.** Seed 7101 on 32 virtual cores, of which the controllers use 24. Each column is **one run** with all changes up to its commit, so only the logs and profiles attribute an effect. Other work was paused.
The samplers took about one core, and runs 1 to 4 also had profilers. The first column has the older `bench`, which leaves unrestored paths out of the percentiles. [Alternating runs](figures-after-overload-fixes.md) are in another entry.

| | 0.4.0 | 1: 629988dc | 2: 34e70b94 | 3: a3d9bb94 | 4: 72343cff |
|---|---|---|---|---|---|
| Cores that the host withheld, mean | 1.9 | 2.5 | 0.9 | 0.2 | 0.4 |
| Calm: installed p50, ms | 190 | 358 | 313 | 133 | 161 |
| Storm: restored p50 / p99, s | 25.4 / 29.5 | 27.8 / over 29 | 26.9 / over 29 | 6.6 / 14.9 | 7.2 / 16.5 |
| Storm: installed p99, s; failed | 6.8; 0.1% | 9.9; 42% | 9.7; 14% | 4.6; 0.1% | 8.5; 17% |
| 8,000 requests/s without a fault: failed | 10% | 54% | 11% | 0 | 0.2% |
| Partition: failed | 83% | 81% | 70% | 49% | 55% |
| The 16 s after healing: failed | 84% | 78% | 31% | 36% | 28% |
| Elections won in the measured phases | 8 | 10 | 4 | 2 | 0 |

The host withheld the least in the best run, so these columns overstate the gain. From run 2 on, a switch's [third controller](paced-owner-changes.md) is spread over all other regions, which makes the partition easier.
The commit before all these changes did not start at all ([OUTAGE-800](bugs/OUTAGE-800-jumbo-probes-prevent-start.md)).

## The limit, and where the cores go

In the storm, 85,000 paths must move. With 20 us to apply a move and its confirmation on each of 48 replicas, the spine's 26,700 need 26 core-seconds, and all of them 82.
An idle cluster leaves the controllers about 12 cores, and the reports of the storm take 3 of those. So the limit is about **3 s for the spine and 9 s for all**, against 14.9 s and over 30 s in run 3.

Cores in run 3, and for 0.4.0 when idle:

| Threads | Idle | 1,000 requests/s | Storm | 8,000 requests/s | Partition |
|---|---|---|---|---|---|
| Switch | 7.2 | 7.3 | 10.6 | 8.0 | 10.8 |
| State | 1.1 | 2.8 | 4.4 | 5.6 | 2.7 |
| Consensus | 2.4 | 4.7 | 2.6 | 3.3 | 2.7 |
| Compilers | | 2.7 | 2.5 | 1.7 | 3.1 |
| API | | 1.1 | 0.8 | 2.4 | 1.4 |
| The emulators' switch threads | 3.8 | 3.6 | 5.2 | 4.7 | 5.7 |
| Everything | | 26.2 | 30.2 | 28.9 | 31.1 |
| Of that in the kernel, mostly sending | 6.7 | 7.9 | 7.8 | 7.9 | 9.0 |

The share of the time in which one thread ran, and in which it waited for a core:

| Thread | 1,000 requests/s | Storm | Partition |
|---|---|---|---|
| The median controller's switch thread | 0.16; 0.34 | 0.22; 0.62 | 0.22; 0.66 |
| Its state thread | 0.06; 0.45 | 0.08; 0.82 | 0.06; 0.77 |
| The leader's admission | 0.11; 0.65 | 0.12; 0.88 | 0.03; 0.84 |
| The leader's consensus | 0.13; 0.77 | 0.05; 0.95 | 0.05; 0.91 |

**Threads mostly wait for a core, and the last paths wait for the leader.** Linux gives each of the 48 sessions an equal share, about half a core. Admission gets a fifth of that, and decided 2,100 moves a second while 10,000 waited.
No disk or link is near its limit. The spine's paths were half restored after 6.6 s, 99% after 14.9 s and all after 16.1 s. A write had a p50 / p99 of 2.3 / 4.6 s in the storm, and of 3.7 / 9.3 s in the partition.

## Changes

| Change | Evidence for the cause | Gain by itself |
|---|---|---|
| [A slow leader is replaced once](bugs/OUTAGE-820-series-of-elections.md) | Eleven terms in the storm of run 1 | In simulation, 1 election instead of 10. No storm since had one |
| A client's health check asks for `readiness_only` | 10,000 status calls in run 1, partly from `local up`. Each scanned 120,000 links, and a slow controller gets more of them. About 0.5 cores in the partition | Not timed |
| Only the failure detector's connection dials a dead peer every second. The three others back off to 16 s, and follow it at once | 4,480 connections redialed in the partition; the admission threads took 1.0 core, mostly for that | At most 24 attempts instead of 41 in `PeerNetworkTest`; by counting, a third of the dials in a long partition |
| `VoterSet.contains` reads a bit set | 3% of the samples of an idle simulated cluster | Not timed |
| Local heaps take up to half of the memory, and large arrays start in the old generation | Full collections of 0.8 to 1.8 s outlast the failure detector. A new leader's copy of the state was moved twice, in pauses of up to 590 ms | No full collection in run 3. Young pauses: p50 / p99 of 69 / 367 ms, against 106 / 508 in run 1 |
| [The fast compiler keeps its priority](compiler-priorities.md) | | Ready after 27 s instead of 64 |

The last two change only local clusters, and so the yardstick. A longer run still has full collections, about every two minutes under this load by calculation. The `controller` command uses G1 and has none.

## Failed attempts

| Attempt | Commit | Result |
|---|---|---|
| Followers lower their session's weight to a sixth, by `/proc/self/autogroup` | 66b04721, run 2 | The leader's consensus thread got 0.15 cores in the storm. But the followers' switch threads lost their precedence over their compilers, and got 6.0 cores in the preload instead of 8.3. The view went stale, and writes repeated 173,000 searches |
| An initial heap of 910 MiB instead of 628 | The same | It moved every controller's full collection from the preload into the storm. I had blamed page faults for the pauses, and did not know that there were full collections |
| The leader may use the emulators' cores | 72343cff, run 4 | Its threads got more time when calm, but admission still had 0.1 cores in the storm, which fills those cores too |

Not built: an exclusive core for a local leader, a smaller difference of weights, rarer announcements (94 a second per controller), and a snapshot that waits for the end of a storm (1 core).

## What stands in the way

Half of the controllers' cores are used before the first request, mostly by echoes that the age bound needs. Every decision is applied 48 times, and the one serial stage gets the share of any other process.
A cluster that sustains about 9,000 requests/s on this machine cannot add 12,500 takeovers, or the catch-up of 20 replicas, to 8,000. On [separate machines](where-the-time-goes.md) too, the failures follow the CPU time that the leader lacks.
