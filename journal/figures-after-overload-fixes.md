# The standard run and the 48-controller run after the fixes for overload

The builds alternated, three runs each, on 32 otherwise idle AMD EPYC cores, without a warm-up run or a history. Every run used the newer `bench`, which counts unrestored paths at the time of the repair.
Each build has its own emulators and JVM options. Cells list the runs in order.

## `benchmarks/standard-run 7201 --skip-audit`

| | 77f92c15 | 0d36d063 | Required | Target |
|---|---|---|---|---|
| Time that the cores waited for their host, s | 7, 33, 1 | 3, 1, 2 | | |
| `local up`, s | 44, 37, 32 | 44, 40, 37 | | |
| Preload, s | 26.0, 25.3, 22.5 | 22.6, 22.5, 21.9 | | |
| Calm: installed p50, ms | 120, 127, 116 | 118, 116, 117 | No worse | 110 |
| Calm: installed p99, ms | 196, 176, 156 | 168, 164, 165 | No worse | 170, met |
| Restored p50 of 20,000 paths, ms | 1,176, 1,172, 1,339 | 1,109, 1,079, 1,070 | | |
| Restored p99, ms; the busiest ingress needs 132 | 2,462, 2,382, 1,910 | 1,724, 1,538, 1,835 | 3,000 | 1,000 |
| Installed p99 during that failure, ms | 1,411, 1,536, 1,136 | 678, 648, 725 | | |
| Storm: installed p50, ms | 715, 925, 517 | 280, 260, 239 | | |
| Storm: installed p99, ms | 2,359, 2,294, 2,531 | 1,136, 1,202, 1,041 | | |
| 62,000 paths left the flapping links, p99, s | 7.3, 7.8, 6.1 | **9.7, 9.5, 8.7** | | |
| Of 1,000 sampled ones, still there after the 10 s | 0, 0, 0 | **8, 5, 0** | | |
| 20,000 writes/s: installed p50, ms | 1,645, 1,722, 955 | 1,198, 1,018, 929 | | |
| 20,000 writes/s: installed p99, ms | 3,867, 4,538, 2,431 | 2,548, 2,679, 2,053 | 3,400 | 400 |
| Of those 220,000 requests, `OVERLOADED` | 1, 24,033, 0 | 1, 0, 0 | None | None |

The restoration and the writes during a failure or a storm are faster beyond the old ranges. The peak is within its old range, and the old build's two slow runs also waited more for their host.
The writes in a storm gain at the expense of the moves off flapping links, which take a third longer.

## `benchmarks/scale-run 7202`

| | 77f92c15 | 86a75869 | Required | Target |
|---|---|---|---|---|
| Time that the cores waited for their host, s | 13, 1, 1 | 38, 2, 1 | | |
| `local up`, s | 110, 90, 86 | 95, 61, 72 | | |
| Calm: installed p50, ms | 146, 84, 83 | 169, 125, 86 | | |
| Storm: restored p50 of 33,000 paths, s | 29.4, 14.2, 11.9 | 11.1, 8.3, 9.4 | | |
| Storm: restored p99, s | over 29 (43% unrestored), 22.9, 18.3 | 22.6, 16.1, 15.2 | 8.5 | 3 |
| Storm: installed p50, s | 2.8, 1.7, 1.6 | **3.7, 2.3, 1.8** | | |
| Storm: installed p99, s | 9.7, 4.6, 4.6 | 8.5, 4.9, 5.3 | 2.8 | 0.8 |
| Storm: failed requests | 11%, 0, 0 | 0.9%, 7, 14 | | None |
| Of 1,000 sampled paths on flapping links, still there after 30 s | 495, 0, 0 | **598, 502, 248** | | None |
| Partition: failed | 69%, 49%, 54% | 57%, 42%, 47% | 21% | 2% |
| Partition: installed p50, s | 4.3, 1.6, 1.8 | **3.9, 3.0, 3.6** | | |
| The 16 s after healing: failed | 69%, 14%, 19% | 28%, 14%, 25% | 4% | None |

**No required figure of this run is met.** The required ones come from another seed, whose spine had 19,000 paths. The spine's paths return sooner, and the worst run is less bad. The partition's ranges overlap, although the newer emulator's choice of controllers makes it easier.

**Two things became worse.** A quarter to a half of the paths stay on flapping links for the whole storm, where 0.4.0 moved them all in its two good runs. So fewer moves complete in all, and the writes still take as long.
And the writes that succeed in the partition take twice as long. A [later entry](storm-and-partition-regressions.md) traces both. The candidates are the [windows of restoration](restoration-scheduler.md), the [longer batches](write-cost.md) and the writes that [leave the window](takeover-work.md); none was timed alone at this size.

[overloaded-leader.md](overloaded-leader.md) shows what limits this run. The same partition on [separate machines](where-the-time-goes.md) is in another entry.

## `benchmarks/scale-run 7203`, beside 0.3.0

| | d1b5bbc | 444753f0 | Required |
|---|---|---|---|
| Time that the cores waited for their host, s | 79, 6, 1 | 42, 3, 1 | |
| Calm: installed p50, ms | 492, 459, 449 | 116, 93, 83 | |
| Storm: restored p99 of 23,400 paths, s | Not measurable | 14.6, 7.9, 8.0 | 8.5 |
| Storm: installed p50, s | 1.7, 1.2, 0.8 | 2.4, 0.8, 0.7 | |
| Storm: installed p99, s | 5.0, 3.8, 3.0 | 4.7, 3.7, 3.3 | 2.8 |
| Of 1,000 sampled paths on flapping links, still there after 30 s | Not measurable | 449, 192, 24 | |
| Partition: failed | 52%, 42%, 25% | 55%, 46%, 42% | 21% |
| The 16 s after healing: failed | 40%, 16%, 5% | 43%, 31%, 15% | 4% |

With this smaller spine, two of three runs meet the required restoration, and the writes in the storm match 0.3.0. **The partition is still worse than in 0.3.0, in every pair.**
The newer `bench` saw no restoration at all in 0.3.0, whose own `bench` measured 8.5 s with another seed. I take that for an incompatibility with the old emulator, and did not trace it.

## `benchmarks/standard-run 8301 --skip-audit`, on a later build

fe5ea25a has the later bug fixes, and [lacks](storm-and-partition-regressions.md) the deferred confirmations and the longer late batches. This seed's busiest ingress needs 890 ms, so its restoration is not comparable with that of seed 7201.

| | 77f92c15 | fe5ea25a | Required |
|---|---|---|---|
| Time that the cores waited for their host, s | 18, 5, 4 | 2, 5, 5 | |
| `local up`, s | 42, 36, 34 | 42, 39, 39 | |
| Preload, s | 26.4, 22.1, 23.0 | 22.4, 21.8, 22.4 | |
| Calm: installed p50, ms | 120, 115, 119 | 116, 118, 116 | No worse |
| Calm: installed p99, ms | 187, 154, 160 | 165, 168, 168 | No worse |
| Restored p50 of 23,200 paths, ms | 1,240, 1,281, 1,138 | **1,328, 1,359, 1,359** | |
| Restored p99, ms | 2,736, 2,988, 2,763 | 2,732, **3,109**, 2,867 | 3,000 |
| Installed p99 during that failure, ms | 1,298, 1,251, 1,058 | 926, 1,150, 984 | |
| Storm: installed p50, ms | 581, 356, 301 | 240, 245, 241 | |
| Storm: installed p99, ms | 1,882, 2,040, 1,754 | 1,041, 1,007, 1,018 | |
| 52,200 paths left the flapping links, p99, s | 6.0, 5.3, 5.6 | **7.8, 8.4, 8.3** | |
| 20,000 writes/s: installed p50, ms | 1,518, 962, 887 | 990, 1,271, 1,028 | |
| 20,000 writes/s: installed p99, ms | 3,471, 1,933, 1,829 | 2,361, 3,166, 2,505 | 3,400 |
| Of those 220,000 requests, `OVERLOADED` | 1, 0, 0 | 0, **1**, 0 | None |

The writes in a storm keep their gain. **The faster restoration of seed 7201 is absent, and the median path returns 10% later than in 0.4.0.** The seed or the removal of the deferred confirmations may be the cause: they were removed after runs with 48 controllers only.
The next experiment is fe5ea25a against itself with that removal undone, on both seeds. The peak may be worse too: only the run of 0.4.0 that waited longest for its host is slower. No history was checked.

## Checks

One further `scale-run` of 444753f0, with seed 7204 and `CHECK=true`, passed `check` and the final audit. Its restored p99 was 12.1 s for 20,000 paths; 56% failed in the partition, and 39% after it.
The standard run of these commits has no such twin.

Not run: 24 cores, rings and meshes, and `failure-scenario` at full size.
