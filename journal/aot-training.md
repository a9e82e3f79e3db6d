# Training the AOT cache on a running cluster

**Problem.** The JIT compilers took 2.5 to 4.3 cores of the standard run, and a cluster's first failure was slower than its second. The AOT cache had been trained on a stub server,
so it held no class of the protocols. A controller parsed, verified and linked those at their first use, which for restoration is the failure itself.

**Method.** 3 controllers, 2,000 switches, 30,000 reservations and `bench` on 4 cores; 500 requests/s, a failure that hits 7,200 paths, then 4,000 requests/s. The compilers take a quarter of those cores, twice their share in the standard run.
The other 28 cores were busy, and equal runs differ by a factor of two. Each entry is one run; p50 / p99 in ms. Some runs had a profiler.

| Variant | Installed, calm | Restored | Installed at the peak |
|---|---|---|---|
| The old cache | 143 / 251; 124 / 360; 111 / 211; 167 / 279; 168 / 362 | 2,075 / 4,444; 1,367 / 2,722; 2,007 / 4,041; 2,300 / 4,608; 3,162 / 5,743 | 1,604 / 3,750; 811 / 1,819; 1,412 / 3,549; 1,780 / 4,923; 717 / 1,450 |
| Without its method profiles | 220 / 410 | 2,863 / 6,390 | 1,456 / 3,602 |
| Only the fast compiler | 125 / 292; 117 / 286 | 1,349 / 2,857; 1,678 / 3,748 | 1,539 / 4,002; 2,099 / 4,903 |
| No uncommon traps (`PerMethodTrapLimit=0`) | 127 / 216 | 3,068 / 5,509 | 1,529 / 3,387 |
| All processes in one session, so that nice values count across them | 144 / 300 | 2,445 / 4,997 | 492 / 974 |
| Recorded from a controller of this very run | 82 / 164 | 1,261 / 2,910 | 1,393 / 2,708 |
| An embedded cluster, classes only | 122 / 263 | 2,099 / 4,633 | 782 / 1,730 |
| **An embedded cluster, with its method profiles** | 89 / 177 | 1,557 / 3,287 | 1,026 / 2,382 |

Only the calm latency is clear of the noise; the peak shows nothing. A later run of the chosen variant, with a profiler and a whole test suite on the same cores, had 201 / 417, 1,772 / 4,420 and 1,346 / 2,947. With profiles, a method goes from unprofiled fast code straight to the optimizing compiler, and lukewarm ones stay there, instead of running profiled code for minutes.
The fast compiler's share in the calm phase fell from 0.24 to 0.10 cores.

**Cost.** A build takes about 30 s longer, the cache grows from 82 to 127 MB, and a controller's resident memory by 22 MB. It starts with a fifth less CPU time: 3.2 and 4.6 s instead of 4.0 and 5.1.
The training has no TLS and no WAN delay; a wrong profile costs one deoptimization.

**Wrong guesses.**

- A third of the API thread's samples were interpreted. I blamed the cache, which raises the thresholds of methods that were cold in training. They were unary calls, too rare to be compiled at all.
- A failure causes 250 deoptimizations in three controllers, and the trap limit removed nine tenths of them. Nothing became faster, as [an earlier trial](restoration-pacing.md) had found.
