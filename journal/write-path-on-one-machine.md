# The new write path with 48 controllers on one machine

The redesign gave each controller two more threads and removed the adaptation to host load. The question was whether 48 controllers still start on 32 cores, and
how they compare with release 0.1.0 (0f80cf2). They started in all four runs. **The comparison failed, and needs repeating.** [Performance](figures-one-machine.md#comparison-with-release-010) has the commands.

## Alternating runs

The virtual machine ran nothing else, but its host was contended. "Host wait" is the total time for which the virtual CPUs waited for it, which was 3 to 219 s in [the previous comparison](cost-of-correctness.md#alternating-runs).
CPU times are sums over the 48 controllers from their start, so a longer run also has more echoes and heartbeats. No history was recorded or checked.

| Run | Commit | Host wait, s | `local up`, s | Preload, s | CPU, s | Log thread, or consensus + state + admission | Switch threads | Leadership transfers started |
|---|---|---|---|---|---|---|---|---|
| 1 | 0f80cf2 | 674 | 51 | 49 | 2,637 | 536 | 958 | 0 |
| 2 | 3835ab6 | 1,661 | 72 | 47 | 3,732 | 720 + 440 + 76 | 1,173 | 7 |
| 3 | 0f80cf2 | 4,314 | 93 | Incomplete | 3,020 | 521 | 1,431 | 0 |
| 4 | 3835ab6 | 2,459 | 108 | 70 | 4,111 | 791 + 507 + 90 | 1,322 | 9 |
| 5 | 0f80cf2 | 751 | 40 | 51 | 2,472 | 531 | 983 | 0 |
| 6 | 3835ab6 | 2,629 | 65 | 99 | 3,796 | 675 + 468 + 77 | 1,222 | 16 |

In runs 3 and 6, `bench` exceeded the script's timeout of 170 s. The reports of runs 1 and 5 were lost, because the script read a phase's `longest_write_gap_ms`, which 0.1.0 does not write.
Run 0 is commit 9931f22 on a second machine of the same size, which also ran other work. It took 54 s to start and 36 s to preload.

| Run | Calm installed p50, p99, ms | Restored p50, p99, s | Writes/s in overload | `OK` in overload | `OUTCOME_UNKNOWN` | `NO_QUORUM` | `OVERLOADED` | `STALE_VIEW` |
|---|---|---|---|---|---|---|---|---|
| 0 | 30, 77 | 2.6, 4.9 | 15,454 | 208,709 | 38 | 0 | 29,784 | 359 |
| 2 | 62, 177 | 3.3, 5.9 | 2,184 | 35,376 | 125,829 | 65,091 | 6,088 | 6,997 |
| 4 | 112, 305 | 4.1, 10.9 | 2,351 | 44,965 | 117,715 | 16,240 | 52,469 | 7,675 |

Run 0 queued more than it shed: writes took 5.5 s at p50, only 7,504/s completed within the phase, and the last one finished 7 s after it.

A hypothesis for runs 2 and 4 is the transfer from a leader with a stalled thread: when all controllers lack CPU, its successor stalls too. Run 0 logged one such transfer,
while it loaded the inventory. The logs of the other runs were not kept, so the reasons and times of their transfers are unknown.

## Linearizable reads

Each run then started 4 controllers in 2 regions with `wan.json` and pinned `reservation` to (3, 2). One client made two rounds of 2,000 sequential HTTP reads. Cells are the p50 in ms of the three runs.

| Commit | First round | Second round | `/readyz`, second round |
|---|---|---|---|
| 0f80cf2 | 2.03, 2.60, 2.08 | 1.67, 2.04, 2.12 | 0.16, 0.23, 0.26 |
| 3835ab6 | 2.47, 3.51, 3.52 | 2.09, 2.02, 2.14 | 0.24, 0.24, 0.26 |

The target of 2 ms is missed in all three runs, as it was [on a loaded machine](consensus-thread.md#what-it-costs-reads). There is still no figure from an uncontended host.

## The state machine

These are from `StateScaling.java` at the reference size, with the three shapes at once. [The scaling table](figures-interfaces.md#ten-times-the-reservations-or-the-switches) uses run 2,
the only one in which all three finished before the timeout.

| Shape | Run | Search, µs | Apply, µs | Copy, ms | Index, s | Capture, ms | Write, s | Read, s |
|---|---|---|---|---|---|---|---|---|
| Clos | 2 | 10.2 | 2.44 | 7.9 | 1.1 | 61 | 1.6 | 1.5 |
| Clos | 6 | 5.5 | 1.34 | 1.0 | 0.3 | 18 | 0.8 | 1.1 |
| Rings | 2 | 10.4 | 2.32 | 6.0 | 1.0 | 36 | 1.7 | 1.4 |
| Rings | 6 | 10.4 | 2.55 | 1.2 | 0.4 | 20 | 0.8 | 1.4 |
| Mesh | 2 | 28.0 | 2.17 | 1.2 | 1.7 | 17 | 1.0 | 0.9 |

## Thread priorities

The collapse reproduces in two minutes: 8 controllers, 3,000 switches, the emulators and `bench`, all pinned to 4 cores, with `--preload 20000 --rate 1000
--max-in-flight 200000 --warm-up 10 --phase name=calm,duration=8 --phase name=peak,duration=15,rate=20000`. The first such run had no leadership
transfer, so transfers are not a necessary cause. Other work shared the cores, and the load generator lagged by up to 10 s, so the offered load differs between runs.

| Variant of ac80d21 | Successful writes/s over both phases | `OUTCOME_UNKNOWN` |
|---|---|---|
| `local` keeps the switch, consensus and admission threads at normal priority | 1,426; 641¹; 747 | 107,591; 70,178; 64,473 |
| The state thread too | 611¹ | 59,023 |
| As the first row, with a queue of 2,560 writes instead of 20,480 | 677¹ | 58,506 |
| **Only the switch thread** | 2,236¹; 2,123; 2,431 | 12; 27,373; 5,352 |
| Release 0.1.0 | 3,983; 835 | 0; 72,011 |

1. Without the AOT cache.

Only the switch thread now keeps its priority. The probable mechanism is that the other two preempted the state and API threads with small batches.
In those three runs the generator left 163,000 to 213,000 requests unsent, against 0 to 162,000 in the first row, so part of the gain may be a lower offered load.

One run with 48 controllers and that change, while the test suite shared the machine, had a calm installed p99 of 105 ms, a restored p99 of 5.5 s and 11,976 writes/s in the overload phase, with one `OUTCOME_UNKNOWN`.
