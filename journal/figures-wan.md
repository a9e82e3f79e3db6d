# Performance over a WAN

This is a record of builds before release 0.4.0, and "current" refers to the time of each measurement. [The manual](../docs/performance.md) has the figures of the release.

## The current build

    benchmarks/reference-cluster prepare hosts.json prepared --rule-limit 2000 [--switches 100000 --reservations 1000000]

**One run each** at commit bf3bf994: 48 controllers, 32 emulator hosts and 8 load generators on virtual machines with 6 cores, with TLS and the round trips of 8 regions.
In every phase some machine lost 1.3 to 3.8 cores to other tenants, which sets most tails. Cells are the p50 / p99 of the worst region in ms; the histories pass `check`.
[The journal](where-the-time-goes.md) divides these times into stages, and [standby paths](../docs/protection.md#add-a-standby-path) has the switchover.

| | 30,000 switches, 200,000 reservations | 100,000 switches, 1,000,000 reservations |
|---|---|---|
| Installed, at about 1,000 writes/s | 129 / 180 | 147 / 347 |
| Installed under load | 1,447 / 2,902 at 20,000 writes/s, with a starved leader | 164 / 1,268 at 10,000 writes/s |
| Installed during 40,000 events/s | 222 / 1,184 | |
| Restored | 700 / 1,595 for 25,000 paths | 1,974 / 13,771 for 76,000 paths |
| Restored while the leader's region dies | | 6,824 / 12,747 for 110,000 paths |
| Failed requests while 20 controllers are cut off | 2.7% | |
| Resident memory of a controller | 1.0 to 1.9 GiB | 2.1 to 2.7 GiB |
| A wiped controller is ready after | | 35 s |

## Before 0.3.0

The rest of this page predates 0.3.0, [whose fixes](cost-of-the-last-fixes.md) add about 430 ms to each time until `INSTALLED`, and change the behavior under overload.

At the reference size, 48 controllers on their own machines install 20,000 writes/s with a p99 of 146 ms in the worst region. They carried 80,000 writes/s for 10 s without a failed request.
**They do not sustain 100,000 writes/s: after 14 s the goodput [falls by half](#overload).** The targets for write gaps are met; those for latency, throughput, overload, restoration and memory are missed.
Latencies are higher [with 1,500-byte packets, and much higher on 4 cores](#smaller-packets-and-fewer-cores).
[The journal](wan-measurements.md) has every run, including the flap storms, switch failovers and meshes that were measured only on earlier builds.

## Method

| | |
|---|---|
| Run | **One run** of [`benchmarks/reference-cluster`](../docs/benchmarking.md#on-separate-hosts) with its default phases and `--seed 134`, at commit c9291bd, with the default settings, TLS and fsync |
| Controllers | 48 virtual machines with 8 AMD EPYC cores and 32 GiB. The leader was in Denver |
| Network | 8 regions with round trips of 15 to 67 ms, no loss, and **packets of up to 60,000 bytes**. Traffic passes through user-space tunnels, which use the machines' cores. A round trip inside a region takes at least 2 ms |
| Switches | A Clos of 30,000 with 120,000 links and 200,000 reservations, in 64 emulators on 16 further machines |
| Load | One open-loop `bench` per region on its own machine, with the default mix of 90% writes |

Processors differ by up to a factor of 2 between these machines, and results vary between runs. Of 9 machines per region, the 6 with the least stolen processor time in a short test became
controllers, and the worst was left out. Each machine touched its memory beforehand, because the first access to a page is slow on them. The hypervisor still withheld 1.8 to 3.9 cores from one controller in Dallas.

## Results

Every latency is that of the worst region. The history of 17.2 million calls passes `check`.

| Measure | Target | Measured | Met |
|---|---|---|---|
| Installed p99 at 700 writes/s | 115 ms | 146 ms in Dallas; 111 to 134 elsewhere | No |
| Installed p99 at 20,000 writes/s | 130 ms | 146 ms | No |
| Commit p99 at 20,000 writes/s | 80 ms | 101 ms | No |
| Writes/s with an installed p99 under 250 ms | 100,000 | 20,000 for 60 s. 40,000 had 170 ms in one phase and 511 ms in another | No |
| The same on 4-core controllers | 40,000 | Under 20,000 | No |
| Goodput at twice the ceiling | 95% of it | 39,300 of 240,000 offered: 39% of the highest rate reached | No |
| Write gap when the leader is killed | 450 ms | 186 and 390 ms | Yes |
| Write gap in a planned transfer | 100 ms | 76 and 21 ms | Yes |
| Restoration after a spine fails, p99 | 400 ms | 882 ms, with a p50 of 542, for 27,529 affected reservations | No |
| Restart under load, until ready | 10 s | 7.2 and 6.8 s | Yes |
| Resident memory at 20,000 writes/s | 0.6 GiB | 0.69 GiB in the median controller, and 0.83 in the leader. Up to 1.38 after the overload | No |

The phases ran in this order. Latencies are the p50 / p99 of successful writes in ms. A failed request got neither a success nor a definite refusal.

| Offered writes/s | Seconds | Goodput | Commit | Installed | Failed requests |
|---|---|---|---|---|---|
| 40,000, as warm-up | 20 | 39,914 | 74 / 126 | 104 / 170 | 0 |
| 20,000 | 60 | 19,975 | 70 / 101 | 94 / 146 | 0 |
| 700 | 60 | 701 | 64 / 98 | 87 / 146 | 0 |
| 20,000; a spine fails | 10 | 19,923 | 72 / 209 | 101 / 272 | 0 |
| 40,000 | 10 | 39,620 | 81 / 467 | 109 / 511¹ | 0 |
| 60,000 | 10 | 59,860 | 95 / 772 | 126 / 777¹ | 0 |
| 80,000 | 10 | 79,595 | 110 / 392 | 146 / 404 | 0 |
| 100,000 | 60 | 66,269 | 286 / 6,177 | 436 / 6,996 | 29% |
| 130,000 | 10 | 46,081 | 639 / 6,676 | 2,013 / 7,668 | 56% |
| 240,000² | 12 | 39,331 | 2,122 / 17,646 | 4,141 / 19,743 | 75% |
| 20,000 | 14 | 19,364 | 685 / 6,132 | 3,174 / 6,840 | 33% |
| 20,000; the leader is drained³ | 8 | 22,685 | 316 / 3,394 | 834 / 4,223 | 4% |
| The same again³ | 8 | 19,792 | 77 / 3,222 | 111 / 3,035 | 6 |
| 20,000; the leader is killed | 16 | 20,159 | 73 / 1,443 | 103 / 1,678 | 0 |
| The same again | 16 | 19,855 | 76 / 1,048 | 104 / 1,066 | 0 |
| 10,000; 20 controllers with the leader are cut off for 14 s | 20 | 9,429 | 146 / 6,726 | 229 / 6,881 | 4% |

1. Dallas. The other regions had 211 to 255 ms at 40,000, and 229 to 261 ms at 60,000.
2. The p99 of one load generator's schedule lag was 1.5 s.
3. The cluster was still recovering from the overload, so these rows do not show what a transfer costs in latency.

The longest write gap of the partition was 833 ms. The cut-off controllers answered 398 writes, and acknowledged or definitely refused none. [The guarantees](../docs/guarantees.md) list the other fault tests.

### Smaller packets and fewer cores

Each variant is one further run of the same commit on new machines, which were not selected by stolen time. Both histories pass `check`.

| Variant | Offered writes/s | Seconds | Goodput | Commit | Installed | Failed requests |
|---|---|---|---|---|---|---|
| 1,500-byte packets | 700 | 20 | 697 | 60 / 91 | 83 / 123 | 0 |
| | 20,000 | 30 | 19,928 | 69 / 202 | 97 / 243 | 0 |
| | 20,000; a spine fails | 10 | 19,998 | 69 / 216 | 96 / 261 | 0 |
| | 40,000 | 10 | 39,660 | 102 / 437 | 124 / 439 | 0 |
| 4-core controllers | 20,000 | 15 | 20,058 | 121 / 977 | 160 / 1,025 | 0 |
| | 30,000 | 10 | 29,487 | 269 / 664 | 320 / 838 | 0 |
| | 40,000 | 60 | 37,462 | 792 / 4,731 | 848 / 4,674 | 5% |
| | 55,000 | 10 | 45,311 | 1,549 / 5,550 | 1,603 / 5,833 | 10% |

With 1,500-byte packets, the spine failure affected 29,130 reservations, and the restoration took 570 / 810 ms.

## Bottlenecks

| Share of one core | 700 writes/s | 20,000 | 80,000 |
|---|---|---|---|
| The leader's admission thread | 8% | 37% | 77% |
| The leader's consensus thread | 27% | 33% | 41% |
| The median follower's state thread | 9% | 28% | 52% |
| The median follower's switch thread | 28% | 39% | 46% |

- **Latency.** Propagation alone takes 48 ms for a commit in the worst region, and about 100 ms for the p99 of an installation. Tunnel hops, batching and fsync add 16 ms to the median commit at 700 writes/s, and
  the load of 20,000 adds 6 ms. The tail includes garbage collection pauses of up to about 25 ms, and slow machines: one controller serves a sixth of its region's requests, and neither clients nor switches leave one that is slow but alive.
- **Throughput.** The admission thread is the busiest thread of the product. The tunnel of the leader's machine is busier: it takes 85% of a core at 20,000 writes/s.
- **Four cores.** The leader's machine stayed at 3.3 busy cores at every rate from 20,000 writes/s. The controller got about 1.7 of them; the rest went to the tunnels and the kernel.
- **Restoration** and the longer tail with small packets were not profiled.
- **Memory.** The leader holds a second copy of the state for admission.

### Overload

At 100,000 writes/s, the goodput was 94,000 to 101,000 for 14 s, with an installed p99 of 0.4 to 0.8 s. It then fell to between 45,000 and 65,000. Followers fell behind one after another, until only 33 of 48 counted as live.
No thread of the leader was saturated. The cluster was still degraded 14 s after the load had returned to 20,000 writes/s, and recovered during the two transfers that followed. The history of this period passes `check` too.

The cause is not verified. The leader sends each lagging follower its own copy of the log instead of using a relay, and has no limit on the total of that traffic. It sent 60% more packets after the overload than before at the same rate,
which may keep its network saturated.

## Replication options

At commit 2709c24, commit notices from the leader were 10 to 22 ms slower than direct acknowledgements, and direct fan-out was no faster than relays. To compare them, put
`-Dnetquorum.commitNoticesOnly=true` or `-Dnetquorum.directFanOut=true` in every controller's `NETQUORUM_JAVA_OPTIONS`.
