# Why 0.4.0 first restored more slowly than 0.3.0

## Problem

After the new records, reconciler and switch model, a failed spine took about twice as long to restore as with 0.3.0, and reserves waited longer meanwhile.

All runs: 3 controllers, one emulator, 1,000 switches, 30,000 reservations, 500 requests/s, `--rule-limit 2000`, and 7,700 broken paths. They had 8 cores of a
machine with a load average between 35 and 280, so **wall times show only large effects**. Each figure is one run. The evidence that held up was the emulator's
command log, thread CPU times, collector counts, and swapping one process for that of the other build.

## Wrong guesses

| Guess | Evidence against it |
|---|---|
| Meter changes now count against the limit | They did in 0.3.0 too |
| The benchmark now waits for the modelled cache | That adds at most two rounds: 11 ms for an ingress with up to 1,800 rules, by the model's formula. The benchmark of 0.3.0 showed the same slowdown with the new emulator |
| The reconciler writes more rules | In the 8 s after the failure: 65,400 additions with 0.3.0, and 59,600 with the reconciler. Meter changes are equal |
| The controllers need more CPU | Switch threads 32.9 s against 33.0 s; state threads 12.6 s against 13.9 s |
| A cheaper switch model is enough | The first build with the changes under "CPU" was no faster, since its rules were larger and the collector ran even more |

The deciding run gave the controllers of 0.3.0 the new emulator: restored p50 / p99 went from 2.1 / 3.4 s to 5.9 / 8.9 s. The new controllers had 4.3 / 8.4 s with it.

## Causes in the emulator

**The rule limit depended on the event loop.** A switch kept 5 ms of unused permits, which is 10 commands. A deferred command runs once per loop iteration, and
a failure makes an iteration take 50 ms. The spines then executed 200 changes/s of their 2,000, and their barriers took 750 to 1,060 ms, while the mean over all switches was below 190 ms.
That latency shrank the command windows and made the switches stale. The defect is older than the model, which only made iterations longer. Permits now count from the arrival of a command.
The slowest mean barrier latency of backlogged switches fell to 300 ms.

This changes the yardstick. Figures of earlier releases with `--rule-limit` on busy machines are too pessimistic, and a fair comparison gives the old controllers this emulator.

**ZGC ran one cycle after the other.** `local up` derives a soft heap limit from the number of switches, here 231 MB. Rules of the model and their flows are larger, and the live heap reached 180 MB.
The limit now grows by 1.5 KiB per rule. Deriving it from the heap's use was rejected, since garbage that a high limit leaves uncollected would raise the limit further.

| Build | Young collections | Collector CPU, s | Restored p50 / p99, s |
|---|---|---|---|
| 0.3.0 | 10 | 2.9 to 3.8 | 2.1 / 3.4; 1.9 / 3.7; 2.0 / 3.7 |
| Before this work | 35, 46 | 6.0 to 7.1 | 3.6 / 8.2; 4.3 / 8.4; 3.2 / 6.3 |
| The changes under "CPU" | 128 | 12.3 | 4.6 / 8.7, with half of the paths unrestored at the repair |
| The same with a fixed limit of 1 GB | | below 1 | 2.8 / 4.5 |
| The same with the growing limit | | 1.4 | 3.0 / 4.8; 2.6 / 5.0 |
| Plus the corrected rule limit | | 1.0 to 1.6 | 3.4 / 5.7 beside a build; 2.2 / 4.2 |
| 0.3.0's controllers with that emulator | | 1.1 | 2.1 / 2.7 |
| Plus sentinels | | 1.6 | 2.5 / 4.5; 3.2 / 5.4 |
| 0.3.0's controllers with that emulator, alternating with the row above | | 1.1 to 1.4 | 2.7 / 3.8; 3.8 / 8.5 under a rising load |

The median is level again within the noise. The p99 is probably still 0.5 to 1.5 s higher, and these runs cannot tell why.

## CPU

| Change | Gain by itself |
|---|---|
| The model's rules are chained in a hash table of their own, a lookup allocates nothing, and the event log does not decode a rule again | Together, samples in flow-mods fell from 332 to 240, although transit rules had gained three actions. Samples in lookups hardly fell (92 to 77); they are cache misses |
| Traffic changes propagate in tasks of 256 flows, or an eighth of a backlog | None in CPU. One task used to take all changes of 200 ms; not measured apart |
| An ingress entry converts its installed rule once | It was 67 of the switch thread's 1,240 samples |
| Probes and packet-ins of one loop iteration share a write | Start-up of 1,000 switches, with other changes in the build: switch threads 10.0 to 8.1 s, emulator 3.6 to 2.5 s |
| A periodic round sends one full-size probe instead of two probes | Half of the idle probe messages, by counting: 14,400 a second on the reference network |
| The first period is 10 to 60 s | All 240,000 ports used to repeat between 40 and 60 s after the start, at 2.5 times the mean rate; `SwitchProberTest` bounds the rate |
| A tick skips a sentinel pool that is complete and unused | `updateSentinels` had 30 to 44 of about 600 samples of the switch thread. Ticks went from 96 to 124 samples to 47, as in 0.3.0 |
| Table bookings, label counts and ingress sizes are prefetched | None: 7.6 us per write against 7.4 us, side by side, although those misses had a fifth of the samples. Removed again; commit d36f2f4c has it |

## Storm and peak

2,000 switches and 13,000 reservations, with 10,000 port events/s and then 2,500 requests/s. Latencies are p50 / p99 of `INSTALLED`. The last run had a quieter machine, so it flatters the changes.

| Build | Load average at the start | Switch threads, s | Emulator, s | Storm, ms | Peak, ms |
|---|---|---|---|---|---|
| 0.3.0 | 258 | 41.7 | 21.3 | 597 / 3,940 | 551 / 1,021 |
| With sentinels; probes were a quarter of the emulator's samples | 191 | 53.8 | 31.4 | 1,965 / 9,036 | 2,681 / 8,962; 15% `OVERLOADED` |
| Plus single periodic probes, the even first period and settled pools | 58 | 43.6 | 24.0 | 518 / 4,559 | 447 / 970 |

The last build started 5,000 switches in 23 s, and restored 9,400 of 33,000 reservations there in 2.4 / 4.6 s. `check` found no violation in that history.

## What remains

- Sentinels add 35,000 flow-mods to the 60,000 additions of this failure.
- A probe is repeated after 250 ms even if the switch has answered nothing since, so an overload causes more probes.
- A command window grows only below a latency of 100 ms. Where the path to the switch takes that long by itself, a window that has shrunk stays small. That is as in 0.3.0.
- A million reservations still take 334 MiB. The indexes account for the increase.
