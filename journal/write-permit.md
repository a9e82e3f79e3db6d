# When a write gives up its permit

**Problem.** A write counts in its controller's window until it is installed, which includes 400 ms of flow cache lag and a second commit. The plan was to release the permit
at the commit, and to limit the unconfirmed paths per switch instead. `Write` left its window from many places, so it was first split; `WritePermit.releaseLimit` is now the only release point.

**Variants.** Both are in the commit "Try releasing a write's permit at its commit", selected by `-Dpermit`.

| Variant | At the commit |
|---|---|
| `installation` | The write keeps its slot |
| `perswitch` | It leaves the window if each switch of its path has fewer than one base window of unconfirmed paths, and otherwise keeps its slot. Refusing instead would fail the feasible bursts of `WriteQueueTest` |
| `bounded` | The same, and only while a second window over all installations has room, since the owners' threads can be the bottleneck too |

**A burst, in virtual time.** 16,000 reserves at an idle controller of 3, with a confirmation 450 ms after each commit. The time until all are installed, in ms; none failed.

| Paths | `installation` | `perswitch` | `bounded` |
|---|---:|---:|---:|
| One | 1,380 | 1,380 | 1,380 |
| 100 disjoint ones | 1,380 | 470 | 925 |

`WriteQueueTest` passes unchanged with `bounded`; it was not run with `perswitch`.

**Processes.** 3 controllers, 300 switches with `--rule-limit 2000`, and `bench`, all on 4 cores of a host with a load average of 20 to 50. Three rounds, each in the order of the columns. The cores are saturated
in the last two phases, so this shows behavior under CPU overload, and not the gain on a large cluster.

| | `installation` | `perswitch` | `bounded` |
|---|---|---|---|
| Preloading 15,000, s | 11.2, 12.9, 11.0 | 11.6, 12.0, 11.2 | 12.2, 11.8, 11.4 |
| 1,000 requests/s: installed p99, ms | 980, 1,349, 853 | 733, 1,018, 956 | 1,228, 836, 847 |
| 4,000 requests/s: successful writes/s | 3,277, 3,021, 3,595 | 2,972, 2,874, 3,466 | 2,251, 2,748, 3,035 |
| The same: unknown outcomes | 114, 529, 23 | 10, 1,011, 106 | 1,932, 128, 573 |
| 10,000 requests/s: successful writes/s | 3,136, 1,924, 4,026 | 2,919, 2,462, 3,086 | 2,243, 3,329, 2,853 |

**Decision.** The permit still ends at the installation. I expected faster preloading, but the window already grows by the fixed delay, and only a cold burst gains. Near saturation, both variants completed
fewer writes in each of the three rounds, by 4 to 31%; the noise is about as large. The gain also comes from the 400 ms wait, so evidence of revalidation will remove most of it.
Measure the variants again on 32 cores if that wait stays, or if cold bursts matter.
