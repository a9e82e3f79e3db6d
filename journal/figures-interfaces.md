# Interface timings, scaling and admission

This is a record of builds before release 0.4.0, and "current" refers to the time of each measurement. [The manual](../docs/performance.md) has the figures of the release.

All figures are from one virtual machine: 32 AMD EPYC cores, 125 GiB, Linux 6.18, JDK 25, fsync on.
Clusters have 8 controllers and no WAN delay. The reference size is 30,000 switches, 120,000 links and 200,000
reservations.

**The sections "Interfaces" and "Load of a region", and the first table of "Accepted bandwidth", predate the current write path and quorum policy.**

## Interfaces

    bin/netquorum topology generate network.json
    bin/netquorum local up --directory cluster --topology network.json --controllers 8
    bin/netquorum bench --directory cluster --report report.json --duration 1 --warm-up 0 --skip-audit
    benchmarks/time-interfaces cluster

Each cell is the median / maximum in milliseconds of 3 to 200 sequential calls from Python, on one cluster without other
requests or TLS. The first, cold call counts. Writes wait for `INSTALLED`. gRPC times include decoding the response; HTTP
times do not. CLI times include the JVM's start.

The build is commit a959244. The small network has 300 switches and 2,000 reservations.

| Feature | Small: gRPC | HTTP | CLI | Reference: gRPC | HTTP | CLI |
|---|---|---|---|---|---|---|
| Reserve | 11 / 14 | 9.9 / 57 | 295 / 317 | 13 / 24 | 13 / 100 | 286 / 347 |
| Resize | 10 / 16 | 9.4 / 11 | 274 / 291 | 13 / 32 | 15 / 34 | 305 / 352 |
| Release | 10 / 13 | 8.3 / 31 | 275 / 350 | 12 / 43 | 12 / 27 | 311 / 332 |
| Get | 3.7 / 5 | 3.5 / 7 | 277 / 282 | 3.5 / 8 | 3.3 / 7 | 296 / 325 |
| Owner | 1.9 / 7 | 2.0 / 9 | 284 / 286 | 3.5 / 19 | 2.8 / 11 | 338 / 342 |
| Status | 1.7 / 6 | 1.2 / 6 | 276 / 287 | 2.2 / 10 | 2.1 / 9 | 312 / 312 |
| List all reservations | 17 / 36 | 12 / 31 | 463 / 479 | 1,785 / 2,238 | 1,584 / 1,666 | 2,857 / 3,301 |
| The same with `--json` | | | 533 / 617 | | | 3,987 / 4,088 |
| Links of a switch | 1.8 / 7 | 1.7 / 6 | 351 / 373 | 1.5 / 276 | 1.3 / 12 | 396 / 425 |
| All links | 5.6 / 15 | 4.8 / 9 | 465 / 480 | 311 / 314 | 250 / 320 | 1,976 / 2,141 |
| Topology of a switch | 1.4 / 6 | 1.0 / 14 | 435 / 470 | 2.0 / 47 | 1.1 / 61 | 519 / 571 |
| Topology of a region | 1.5 / 7 | 1.1 / 8 | 467 / 538 | 19 / 125 | 23 / 84 | 779 / 894 |
| Whole topology | 2.2 / 12 | 1.6 / 6 | 555 / 564 | 117 / 126 | 71 / 115 | 1,214 / 1,332 |
| Load of a switch | 1.7 / 153 | 1.4 / 5 | 377 / 380 | 60 / 213 | 24 / 90 | 486 / 551 |
| Load of a region | 1.9 / 123 | 1.5 / 10 | 378 / 386 | 141 / 489 | 91 / 105 | 765 / 780 |
| Whole load | 5.7 / 141 | 5.2 / 14 | 460 / 470 | over the limit | | |
| Watch snapshot: reservations | 16 / 107 | | | 1,140 / 1,288 | | |
| Watch snapshot: owners | 3.1 / 14 | | | 37 / 84 | | |
| Watch snapshot: topology | 3.3 / 18 | | | 671 / 747 | | |
| From a reserve to its watch event | 11 / 14 | | | 11 / 21 | | |
| `topology convert` | | | 613 / 676 | | | 2,767 / 2,810 |
| Loading an unchanged topology | 9.3 / 38 | 20 / 79 | 732 / 759 | 483 / 771 | 1,017 / 1,247 | 3,930 / 4,082 |
| The same with `--dry-run` | 6.7 / 14 | 12 / 26 | 843 / 918 | 410 / 460 | 666 / 744 | 3,833 / 4,214 |
| Backup | 13 / 56 | | 443 / 458 | 739 / 1,131 | | 1,482 / 1,588 |
| `--version` | | | 220 / 258 | | | 215 / 247 |

The largest gap between interfaces is the CLI's start, of which 0.2 s is the JVM loading the client's libraries
([cli-startup.md](cli-startup.md)). Nearly half of a gRPC listing is Python's decoding.
Reading the reference topology file takes the CLI 1 to 1.6 s longer than in [release 0.1.0](cost-of-correctness.md#interfaces).

The script times tokens in a cluster from `local up --tls`. These figures are from the small network without reservations, on a build close to fd44f79 and a busy machine.

| Feature | gRPC | HTTP | CLI |
|---|---|---|---|
| Create a token | 53 / 81 | 53 / 64 | 702 / 738 |
| List tokens | 4.1 / 15 | 4.0 / 12 | 626 / 652 |
| Revoke a token | 51 / 55 | 55 / 60 | 681 / 733 |

## Load of a region

    bin/netquorum load --directory cluster --region new-york

A load read is limited to 5,000 switches. A region of the reference network has 3,750, with one owner here. Two readings of them
take that owner about 200 ms, which only a first read waits for.

These figures are from commit 0bc3c5f, in three new clusters on 16 cores shared with other work. Only `bench` adds reservations, 5,000 of them.

| Calls per cluster | Medians, ms | Slowest accepted, ms | Refused |
|---|---|---|---|
| 20 through gRPC, including the cluster's first | 120, 105, 115 | 1,133 | 0 |
| 20 through HTTP | 133, 116, 97 | 353 | 0 |
| 3 through the CLI | 1,126, 1,027, 1,101 | 1,291 | 0 |
| First reads of 6 regions through HTTP | 644, 539, 512 | 802 | 0 |
| 40 through HTTP during `bench --rate 2000` | refused, 113, 182 | 6,467 | 32, 0, 0 |

The `STALE_VIEW` refusals are from a run that was short of CPU, in which installs had a p99 of 6.7 s.

## Ten times the reservations or the switches

These are **in-process** figures of the real state machine and path finder on one thread, without log, network, view or
rule installation: 300,000 connected switches do not fit the machine.

    java -XX:+UseCompactObjectHeaders -Xmx16g -cp 'build/lib/*' benchmarks/StateScaling.java 30000 200000 clos

Endpoints are Zipf-distributed, and no link fills. Search and apply times are means over 100,000 releases and reserves at
the full size. Apply is thread CPU time, and it and the log size include the write's confirmation. Copy is the time to give a new leader its own state.
Heap is what a full collection retains, the search index included. Snapshots go to memory. Each row is one run, with the three shapes running at once.
The rows at the reference size are from commit 3835ab6, on an idle machine with a contended host, and the others had a load average of about 80 on 32 cores.
A [repetition](write-path-on-one-machine.md#the-state-machine) nearly halved the Clos's search and apply times, so they cannot resolve differences under a factor of two.

| Shape | Switches | Reservations | Heap, MiB | Search, µs | Apply, µs | Log, bytes | Copy, ms | Index, s | Snapshot, MiB | Capture, ms | Write, s | Read, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Clos | 30,000 | 200,000 | 90 | 10.2 | 2.4 | 78 | 8 | 1.1 | 34 | 61 | 1.6 | 1.5 |
| Clos | 30,000 | 2,000,000 | 454 | 8.3 | 2.5 | 79 | 4 | 1.1 | 216 | 37 | 2.3 | 5.4 |
| Clos | 300,000 | 200,000 | 306 | 19.4 | 2.3 | 78 | 12 | 2.5 | 61 | 34 | 2.0 | 2.8 |
| Rings | 30,000 | 200,000 | 95 | 10.4 | 2.3 | 85 | 6 | 1.0 | 37 | 36 | 1.7 | 1.4 |
| Rings | 30,000 | 2,000,000 | 503 | 16.3 | 3.1 | 87 | 3 | 1.1 | 245 | 43 | 3.1 | 5.6 |
| Rings | 300,000 | 200,000 | 312 | 15.7 | 2.7 | 85 | 8 | 2.5 | 64 | 24 | 1.5 | 2.1 |
| Mesh | 30,000 | 200,000 | 110 | 28.0 | 2.2 | 81 | 1 | 1.7 | 35 | 17 | 1.0 | 0.9 |
| Mesh | 30,000 | 2,000,000 | 490 | 27.1 | 2.6 | 83 | 4 | 1.1 | 229 | 30 | 2.9 | 4.8 |
| Mesh | 300,000 | 200,000 | 454 | 66.7 | 2.7 | 82 | 12 | 6.1 | 62 | 34 | 2.4 | 2.0 |

The table is that of release 0.3.0. With its indexes and shared rules, this version applies a write in 4.8 µs, and 200,000 and 1,000,000 reservations take 112 and 352 MiB beside the network.
Ten times the reservations take at most 5.3 times the heap, and an apply up to 1.4 times
as long. Ten times the switches take 3.3 to 4.1 times the heap.

## Accepted bandwidth

    bin/netquorum bench trace --topology network.json --output trace --rate 3000 --duration 15 --seed 101
    bin/netquorum bench --directory cluster --trace trace --report report.json --history history
    bin/netquorum bench admission history

`bench admission` compares the bandwidth that the cluster accepted with that of *sequential admission*: constrained shortest path, applied to
the same writes one at a time in order of their start. The target is 99%. The totals include the preload, and all histories pass `check`.

At the reference size, under 1% of the timed writes are refused. These figures are from commit a66f2ba, before admission moved to the leader:
one run per shape on 20 cores, with topology seed 101.

| Shape | Writes | Cluster, Mbit/s | Sequential, Mbit/s | Ratio |
|---|---|---|---|---|
| Clos | 254,814 | 126,354,839 | 126,358,095 | 99.997% |
| Rings | 261,343 | 252,044,250 | 252,062,941 | 99.993% |
| Mesh | 258,055 | 315,746,966 | 315,753,172 | 99.998% |

On an overfull network the ratio depends on how the trace was generated. These figures are from commit a0b828f: three runs per build with 4 controllers,
rings of 800 switches and 800 requests/s, on a busy machine.

| Trace | `NO_CAPACITY`, of all writes | Cluster | Release 0.1.0 | Sequential admission, shuffled |
|---|---|---|---|---|
| Independent of outcomes | 14% | 99.77 to 99.99% | 99.43 to 99.59% | 99.28 to 100.38% |
| `bench trace` | 25% | 96.97 to 97.92% | 97.42 to 98.00% | 96.20 to 97.62% |

The second row misses the target. `bench trace` resizes and releases only the reservations that sequential admission accepted in the trace's order.
Any other order accepts some different ones, which the trace never releases, and refuses some whose later writes then get `NOT_FOUND`.
The last column shows that effect without a cluster: it is sequential admission with each write moved to a random time between its recorded start and reply.

To evaluate an overfull network, use an independent trace: run `bench trace` with an explicit `--bandwidth-mbps` on a copy of the topology with 100 times the
capacities, and replay it on the original. [accepted-bandwidth.md](accepted-bandwidth.md) has the commands and every run.
