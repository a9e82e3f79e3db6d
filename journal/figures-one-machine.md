# Performance on one machine

This is a record of builds before release 0.4.0, and "current" refers to the time of each measurement. [The manual](../docs/performance.md) has the figures of the release.

The reference size is 48 controllers in 8 regions, 30,000 connected switches, 120,000 links and 200,000 reservations.
All figures have fsync on, Zipf endpoints whose busiest links fill, and open-loop load.
Except in the first section, they predate 0.3.0 and correspond to `flow_cache_lag_ms` 0; the [wait for the flow cache](revalidation-evidence.md#flow-caches) adds to each time until `INSTALLED` or `confirmed: true`.

| Page | Figures |
|---|---|
| This one | One machine: throughput, failure scenarios, topology shapes, latency at a low rate |
| [Over a WAN](figures-wan.md) | Separate machines: latency, throughput, restoration, failover |
| [Adaptive quorums](figures-adaptive-quorums.md#results) | The policy against pinned quorums |
| [Interfaces](figures-interfaces.md) | Each feature through gRPC, HTTP and the CLI; scaling; accepted bandwidth |
| [Baseline](baseline-comparison.md) | The comparison with the tag `baseline`, commit a58db24 |

The machine for this page is virtual, with 32 AMD EPYC cores and 125 GiB, on a host that it shares. Each figure is from one run of commit ac3182a, unless it names another.

**Only the standard run and the comparison with release 0.1.0 include the current write path and quorum policy.** Every other figure on this page predates both.

## The standard run

    benchmarks/standard-run 4405 --skip-audit

The reference network runs on 16 controllers with WAN delays, and each switch changes 2,000 rules/s. The builds alternate, three runs each, each in a new cluster.
Cells are the median and the range; times are in ms.

| | 0.3.0, commit d1b5bbc | Commit 4e932384 | Target |
|---|---|---|---|
| Installed p50, calm | 501 (501 to 508) | 119 (116 to 124) | 110 |
| Installed p99, calm | 694 (678 to 697) | 159 (158 to 170) | 170 |
| Restored p50, 25,000 paths | 3,340 (3,338 to 3,963) | 1,381 (1,245 to 1,405) | 250 |
| Restored p99 | 6,578 (6,480 to 7,221) | 3,273 (3,101 to 3,916) | 1,500 |
| Its floor, from the busiest ingress, which depends on the seed | Not reported | 2,012 | |
| Installed p99 during that failure | 3,555 (3,416 to 4,031) | 1,194 (1,157 to 1,460) | 600 |
| Installed p99 during 40,000 events/s | 2,658 (2,513 to 2,789) | 2,492 (2,140 to 2,972) | 400 |
| Installed p99 at 20,000 writes/s | 1,423 (1,374 to 1,522) | 5,026 (3,467 to 5,784) | 400 |
| Of its 220,000 requests, refused for load | 0 (0 to 1) | 33,882 (85 to 49,249) | 0 |
| Preload of 200,000 reservations, s | 104 (104 to 107) | 25 (24 to 25) | 20 |
| Rules of paths; static rules; sentinels, in thousands | Not reported | 452; 720; 480 | 650 for paths |
| CPU time that the host withheld, s | 17 (12 to 107) | 29 (3 to 45) | |

**At 20,000 writes/s this build saturates the machine, and is worse than 0.3.0.**
Each build uses its own emulator, `bench` and JVM options. The newer emulator also models revalidation and probes, and loses none of its rule rate when it runs late. The newer `bench` preloads with a larger window, which explains a part of that gain.
With `CHECK=true`, the script also checks the history of the run.

## Throughput

    benchmarks/compare-peers --directory comparison --members 48 --duration 8

The search finds the highest rate at which an 8 s trial has p99 under 250 ms and no failure. Writes wait for `INSTALLED`, the emulators
share the machine, and the histories pass `check`.

With 48 controllers and the earlier build ac3182a, that rate was 9,950 writes/s, at a p50 of 93 ms and a p99 of 177 ms. A rate that fails gets a second trial, and the first at
10,000/s had a p99 of 252 ms. At 2,500, 5,000 and 11,250 writes/s the p99 was 118, 130 and over 320 ms.
Commit c5e7e8d made 9,870 writes/s at a p99 of 234 ms. The search has not been repeated for version 0.2.0, which [needs more CPU](#comparison-with-release-010).

The bottleneck is CPU. Echoes that keep 30,000 switches fresh take a quarter of the machine, every write is applied 48 times
with cold caches, and 48 JVMs compile the same code. [The journal](one-machine-throughput.md) has the attempts.

## Comparison with release 0.1.0

    bin/netquorum topology generate network.json --seed 13
    bin/netquorum local up --directory cluster --topology network.json --controllers 48
    bin/netquorum bench --directory cluster --report report.json --seed 13 --controllers-per-region 1 --skip-audit \
        --rate 1000 --max-in-flight 200000 --warm-up 10 --fail 10000=busiest-switch \
        --phase name=calm,duration=10 --phase name=failure,duration=8 --phase name=peak,duration=12,rate=20000

**With 48 controllers on one machine, 0.2.0 needs more CPU than 0.1.0, and its throughput collapsed under overload when the host withheld CPU time.**
There is no valid comparison of their latency or throughput: in three alternating runs the host's contention varied sixfold, `bench` timed out
once for each version, and a script error lost the other two reports of 0.1.0. Cells list the runs in which `bench` finished, each in a new cluster.

| | 0.1.0, commit 0f80cf2 | 0.2.0, commit 3835ab6 | 0.2.0, commit 9931f22, on a second machine |
|---|---|---|---|
| CPU time that the host withheld | 12%, 13% | 19%, 26% | Not measured; other work ran too |
| Preload of 200,000 reservations, s | 49, 51 | 47, 70 | 36 |
| CPU time of all controllers, s | 2,637, 2,472 | 3,732, 4,111 | |
| Mean resident memory of a controller, MiB | 806, 806 | 822, 827 | |
| Installed p99 when calm, ms | | 177, 305 | 77 |
| Restored p99 for about 23,800 reservations, s | | 5.9, 10.9 | 4.9 |
| Successful writes/s at 20,000 requests/s | | **2,184, 2,351** | 15,454 |
| Installed p50 of those writes, s | | 13.1, 9.2 | 5.5 |

A write counts in the phase in which it was scheduled, even if it completes later. In the last column, 7,504 writes/s completed within the 12 s of overload.
In the two collapsed runs, half of that phase's requests got `OUTCOME_UNKNOWN`, and the controllers started 7 and 9 leadership transfers over the whole run.
The probable cause is that `local` then gave the consensus and admission threads priority over the others. Without that, a starved cluster of 8 completed about three times as many writes,
and one run with 48 made 11,976 writes/s with one `OUTCOME_UNKNOWN`. The contended runs have not been repeated.

Earlier, on a nearly uncontended host, three runs of 0.1.0 had medians of 59 ms when calm, 4.5 s for restoration and 13,368 writes/s.
The journal has [the current runs](write-path-on-one-machine.md) and [the earlier ones](cost-of-correctness.md).

## Failure scenarios

    benchmarks/failure-scenario storm partition failover overload attrition --seed 13 --overload-rate 40000 --directory scenarios

One run of each build at the reference size and 1,000 requests/s, with all 48 controllers on 32 cores. Every history passes `check`.
**The storm misses its expectation** that no read is refused for age ([OUTAGE-22](../docs/known-issues.md)).

| Scenario | Figure | 0.2.0 | Commit f0c5fee |
|---|---|---:|---:|
| `storm`: a spine fails during 40,000 events/s for 30 s, which saturates the machine | Reads [refused for age](wide-reads.md#scopes) | 24 | 54 |
| | Failed requests | 2.9% | 0.003% |
| | Commit p99 on healthy links | 7.9 s | 3.2 s |
| | Restored p99 for 23,000 reservations | 15.8 s | 16.4 s |
| `partition`: 20 cut off twice during quorum resizes, then 24/24 for 8 s | Failed requests | 2.3% | 3.4% |
| | Longest gap in writes; none can commit during the [24/24 split](minority-connections.md#recovery-from-a-2424-split) | 9.6 s | 10.2 s |
| `failover`: 5 owners paused, 20 switches restarted | All switches reconciled; the target is 1.5 s | 2.3 s | 2.0 s |
| `overload`: 40,000 requests/s for 20 s | Writes/s in the first half | 11,019 | 15,238 |
| | Writes/s in the second half | 15,255 | 16,060 |
| | Reserves with an unknown outcome | 24,281 | 0 |
| | Failed requests from 15 s after its end | 0 | 0 |
| `attrition`: 23 killed, the leader among them | Longest gap in writes | 0.6 s | 0.7 s |

## Topology shapes

    bin/netquorum topology generate network.json --shape SHAPE --seed 101
    bin/netquorum local up --directory cluster --topology network.json --controllers 8 --wan wan.json
    bin/netquorum bench --directory cluster --report report.json --history history --rate 22500 --duration 60

These runs have the reference network and simulated WAN delays, but **8 controllers**, and they saturate the machine. Each follows 25 s of
warm-up. A second run of 10 s added `--fail 2000=busiest-switch`. Every history passes `check`.

| Shape | Writes/s | Commit p50, p99, ms | Installed p50, p99, ms | Affected by the failure | Restored p50, p99, s | Unrestored | `OVERLOADED` in that run |
|---|---|---|---|---|---|---|---|
| Clos | 20,188 | 54, 131 | 117, 263 | 26,570 | 1.2, 4.8 | 3 | 3% |
| Rings | 19,950 | 60, 162 | 133, 347 | 19,822 | 2.9, 7.1 | 0 | 4% |
| Mesh | 20,037 | 66, 197 | 149, 404 | 22,088 | 2.8, 7.7 | 2 | 11% |

Restoration depends strongly on spare CPU. On a machine of the same type with priority on its host, and without a history, the Clos's restored p99 for 30,000 affected was 2.5 to 2.7 s
in [three runs](restoration-pacing.md#the-burst-makes-its-own-view-stale) of commit ba01a8b. The bottleneck is the switch I/O of the failed spine's region, which has one owner here.

## Latency at a low rate

    bin/netquorum topology generate network.json --switches 6000 --seed 7
    bin/netquorum local up --directory cluster --topology network.json --controllers 48 --wan wan.json
    bin/netquorum bench --directory cluster --report report.json --history history --rate 500 --duration 30 --flap-links 1200 --watch-events

With 48 controllers and simulated WAN delays, but **6,000 switches and 440 writes/s**, the machine has CPU to spare, so the calm row shows the protocol's own latency. Clients have no delay.
Every history passes `check`. Cells are p99 in ms; commit and installed cover the writes on [healthy links](history-checking.md#writes-on-healthy-links).

| | Reservations | Commit | Installed | Event visible at every controller | Age |
|---|---|---|---|---|---|
| Calm | 40,000 | 67 | 132 | 52 | 297 |
| `--flaps 40000` | 80,000 | 483 | 907 | 137 | 375 |

With the `ownership` quorum at (47, 2), the 625 switches of 5 paused owners were reconciled after 1.01 s, and the 633 of 5 killed owners after 0.80 s.
