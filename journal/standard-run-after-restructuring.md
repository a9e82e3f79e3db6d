# The standard run after owned tables, probes and revalidation evidence

Three alternating runs per build on 32 cores; medians, p50 / p99 in ms. [The manual](figures-one-machine.md#the-standard-run) has the ranges of the second comparison.

| | 0.3.0, seed 4101 | 52ad975: restructured, with the timer | 0.3.0, seed 4202 | 5143666: with evidence |
|---|---|---|---|---|
| Installed, calm | 503 / 779 | 509 / 857 | 502 / 747 | 172 / 272 |
| Restored | 4,039 / 7,131 | 5,538 / 9,749 | 3,899 / 7,828 | 4,723 / 9,110 |
| Installed in the storm | 559 / 2,621 | 877 / 5,202 | 534 / 2,169 | 1,261 / 8,090 |
| Installed at the peak | 756 / 1,150 | 1,447 / 4,936 | 854 / 1,359 | 2,155 / 6,746 |
| Preload, s | 105 | 107 | 104 | 56 |
| CPU s of the whole run | 4,773 | 5,597 | 4,885 | 4,431 |

**The restructuring alone** cost 17% of CPU time and a third of the restoration time. [Much of that was the emulator](emulator-cost.md).

**The evidence** removes the timer: the one run whose host withheld no CPU time had 130 / 194, against a target of 110 / 170. The other two lost only 2% to 4% of their CPU time, and had 172 / 272 and 199 / 354, so the calm latency is very sensitive to scheduling.

**What got worse.** The storm and the peak saturate the machine. Probes, sentinels and their emulation are new work there. The split among them was measured only at 2,000 switches, and 503909e, which reduced it there, is not in these runs.
There are 1.0 million static rules and sentinels beside 1.4 million rules of paths; 360,000 are static.

**Checked.** The history of a run of 5143666 with seed 4203 passed `check`.

**Next.** [The profile](storm-profile.md) of the storm and the peak at this size. The [permit at the commit](write-permit.md) has not been measured with spare cores.

## The standard run on shared segments, before standby paths and events

    benchmarks/standard-run 4302

The reference network runs on 16 controllers with WAN delays, and each switch changes 2,000 rules/s. The builds alternate, three runs each, each in a new cluster.
Cells are the median and the range; times are in ms.

| | 0.3.0, commit d1b5bbc | Commit 431e7d75 |
|---|---|---|
| Installed p50, calm | 502 (501 to 503) | 126 (124 to 133) |
| Installed p99, calm | 670 (645 to 677) | 175 (169 to 191) |
| Restored p50, 22,000 paths | 3,713 (3,119 to 3,795) | 1,702 (1,377 to 1,742) |
| Restored p99 | 8,397 (8,323 to 8,462) | 3,371 (2,970 to 3,420) |
| Its floor, from the busiest switch's rule changes | Not reported | 463 |
| Installed p99 during that failure | 3,867 (3,670 to 4,153) | 1,618 (1,335 to 2,009) |
| Installed p99 during 40,000 events/s | 2,998 (2,628 to 3,265) | 3,385 (2,609 to 3,435) |
| Of its 10,000 requests, refused for load | 0 | 0 (0 to 1) |
| Installed p99 at 20,000 writes/s | 1,280 (1,029 to 1,428) | 4,069 (3,826 to 5,263) |
| Of its 220,000 requests, refused for load | 0 | 10 (6 to 23,620) |
| Preload of 200,000 reservations, s | 104 | 26 (25 to 29) |
| Rules of paths; static rules; sentinels, in thousands | Not reported | 452; 720; 712 |
| CPU time that the host withheld, s | 6 (5 to 18) | 3 (1 to 15) |

Each build uses its own emulator, `bench` and JVM options. The newer emulator also models revalidation and probes, and loses none of its rule rate when it runs late. The newer `bench` preloads with a larger window, which explains a part of that gain.
With `CHECK=true`, the script also checks the history of the run.

