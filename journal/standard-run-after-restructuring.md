# The standard run after owned tables, probes and revalidation evidence

Three alternating runs per build on 32 cores; medians, p50 / p99 in ms. [The manual](../docs/performance.md#the-standard-run) has the ranges of the second comparison.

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
