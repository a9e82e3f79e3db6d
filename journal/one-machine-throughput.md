# 48 controllers and 30,000 switches on one machine

32 virtual cores (AMD EPYC), 125 GiB, fsync on, 200,000 reservations. Other work used up to 10 cores during some runs, so
these figures rank options; each is one run. [figures-one-machine.md](figures-one-machine.md) has the current ones.

## Roofline

| Cost | Estimate beforehand | Measured |
|---|---|---|
| Vouching: 190,000 echoes/s, both ends | 4 cores | 8 to 11 cores; 40 to 60 us per echo |
| Applying a write on 48 replicas | 100 us | about 480 us |
| One API call | 60 us | 330 us warm, 1.2 ms cold |
| Path search | 400 us | 8 us in a loop, 30 to 40 us per write in a cluster |
| Optimizing compiler | not counted | 6 to 11 cores for about 4 minutes |

The estimates assumed warm caches. With 60 processes on one 32 MiB cache, every wake-up starts cold, and cost follows the
number of wake-ups and the size of the code that they touch. Path search, the expected bottleneck, is under 2%.

## Baseline

The first two attempts never finished their preload: the view went stale and stayed so.

1. A switch 280 ms late was excluded from its owner's watermark, and included again at its next echo. Each was a report for
   48 controllers, so a late thread made itself later: 6.1 cores of user time on an idle cluster, 9,451 of 120,000 links
   fresh. Now the watermark ages instead when many switches are late.
2. A feed that crossed the age bound rewrote the flags of its 5,000 link ends, each way: 40% of the switch thread.
   Staleness is now one flag per feed.
3. Echoes and log batches now become rarer when timers lag. This was measured only together with 2.

Tag `baseline` (a58db24) is the first commit on which `bench` finished: `local up` 42 s, preload 109 s, then at 3,000
requests/s of the default mix for 20 s:

| Successful writes/s | Commit p50, p99 | Installed p50, p99 | Failed |
|---|---|---|---|
| 1,447 | 571 ms, 9.7 s | 1,468 ms, 9.7 s | 14,222 of 60,035 |

`check` passed. Thread priorities and processor affinity were changed by hand during that run, so
[baseline-comparison.md](baseline-comparison.md) has the undisturbed figures.

## Options

| Option | Result |
|---|---|
| Lower priority for compiler, API and search threads | No visible gain. I had expected the most from it. |
| Higher priority for the emulators, then the switch threads | Run-queue wait fell by a third; the view was still stale at times |
| Pinning each region to 3 cores | Worse: no fresh link |
| C1 only, requests on all 48 controllers | Preload 76 s; at 3,000/s 7% of requests timed out in stale periods |
| C1 only, requests on one controller per region | 3,000/s of the default mix, installed p99 226 ms, no failure |
| C2, one per region, 25 s of warm-up at 4,000/s | Collapse: the compilers took 11 cores |
| The same processes after 5 minutes | Writes only. p99 328, 695 and 426 ms at 4,000, 6,000 and 8,000/s; 7.9 s at 10,000/s |
| ZGC with `-Xmx2g` | Every heap grew to its limit, and the machine ran out of memory |
| G1 with a 40 MB young generation, C2 | Collapse in warm-up; pauses up to 320 ms |
| **C1 only, serial collector, 40 MB young generation, tenuring after 1** | p99 202, 332 and 665 ms at 3,000, 5,000 and 7,000/s, no failure, no warm-up |

The last row became the default of `local up` in 0.1.0. Warm C2 has the higher ceiling, about 8,000/s, but
reaching it takes minutes of gentle load. `NETQUORUM_JAVA_OPTIONS=-XX:TieredStopAtLevel=4` selects it.

Young collections still pause for 35 to 120 ms; 48 processes make about 25 of them per second, so they set the p99.

## The storm

At 40,000 events/s with a spine failure, the view went stale and restoration waited for the end of the storm (p99 33 s).
Each attempt kept that result:

| Attempt | Observation |
|---|---|
| Touch only the changed ports of a report; no boxing in the feed | Reports fell to 8% of a controller's CPU; failed searches took 18% and failure scans 8% |
| Limit failed searches and scans to a share of the time | Search threads 3.3 to 1.3 cores; p99 32 s |
| 24 emulators instead of 12 | No fresh link; 30.6 cores busy |

I expected the reports to dominate. No single cost does: port events to three controllers each, echoes, some 70,000 reroutes (estimated) and
the clients' retries together exceed the machine.

## Long runs

After about 6 minutes of the peer comparison, trials below rates that had just worked failed, and an old generation was 99% full. The serial
collector's full collections are the likely cause. G1 with the fast compiler was not tried.

## After 0.1.0

Other jobs used 5 to 18 cores during these runs. "Half size" is 24 controllers, 15,000 switches and 100,000 reservations on 14 cores.
[Flat records](flat-records.md) and [call multiplexing](call-multiplexing.md) have their own entries.

An idle cluster took 20 cores at a probe period of 120 ms: 245,000 echoes/s at about 70 us each, half of it in the kernel.
The kernel of this machine also leaves about 15% of the processors idle under any load, so the capacity is about 27 cores.

| Change | Result |
|---|---|
| Skip a switch's ticks until its probe is due | The tick loop apart from sending fell from about 5% to 2.5% of a controller |
| No port status for standbys | A third of the messages per port event; not timed |
| A feed's reports in a log, not a linked hash map | Their share in a storm did not change measurably |
| Every thread at nice 8, except the switch thread, the collector and the emulators (half size, 3,500/s) | From 2,153 writes/s with 13,732 timeouts to 3,444 with none; preload 76 to 33 s |
| The same at full size, C1 | No failure up to 10,000/s, but p99 382 ms at 5,000/s and 576 ms at 7,500/s |
| Equal priorities again, or the switch thread below the log thread (7,500/s) | The view went stale within 20 s, and stayed so |
| Probe period from host utilization | Needed because the switch thread's own lag no longer shows a shortage |
| C2 at nice 19 | Preload 98 s, and still 3 cores of compilation after 3 minutes; p99 519 ms at 7,500/s |
| **C2 with little inlining, no loop unrolling and no escape analysis** | 410 core-seconds of compilation instead of about 2,000; preload 62 s; p99 207 ms at 5,000/s after a minute, then 204 to 278 ms at 7,700/s |
| Then, at 7,700/s: batches capped at 8 ms instead of 20; hop confirmations or rule hand-offs delayed by 3 ms; nice 4; probes 30 ms rarer | All within that range, so none was kept |
| No ownership round while nothing changes | Found in a profile: about 3% of the leader, in one task per second. Not timed by itself |

Priorities had shown no gain before. I now think that the compilers' collapse hid it. Their effect is to end a feedback loop: once
requests starve the switch thread, the view goes stale, and the failed searches and retries keep it stale.

### The storm again

Full size, 1,000 requests/s, 40,000 events/s and a spine failure. Refusals are `STALE_VIEW` replies to topology reads.

| Attempt | Refusals | Restoration p99 |
|---|---|---|
| The changes above | 1,768 | 26 s |
| The emulator updates only the rules of a changed port (its traffic model had taken 31% of its thread); the probe period shrinks when the view is late | 192, all in the first 10 s | 12.7 s |
| A second storm on those processes | 0 | 3.3 s |
| New cluster with a history and one controller per region; the period shrinks at a storm's first tick | 2,148; 2,619 | 32 s; 28 s |
| Switch threads at nice 4, the others at 14 and 17 | 1,287 | 26 s |
| Compiler and search threads in `SCHED_IDLE` | 1,820; safepoints took up to 690 ms to reach | 26 s |

The first storm runs code that nothing has compiled, and the compilers then take 9 cores of a machine that is already full. Lower
priorities do not give those cores to the switch threads, because a starved thread delays every safepoint. The fourth row changed three
things at once, so I do not know whether the shorter period helps or harms there.

### The comparison at 3881318

On an otherwise idle machine, just after the test suite, the preload took 96 s instead of 41 to 62. The trials had p99 799 and 726 ms at 2,500/s
and 422 ms at 1,250/s, and I stopped the search. Four things differ from the runs at 7,700/s: a history was recorded, the probe period
follows the view's age, calls pass an admission limit, and the machine's own speed may have changed. The age p50 was 260 ms instead of 327, so probes were
more frequent, and I suspected them. Without the rule for the age, the preload took 119 s and I stopped the run before it reported, so I kept the rule. The cause is not
established; alternating runs of 911b152 and its parent, with and without a history, would be the next step.

## The cause: starved echo replies

I had suspected the admission limit, the history and the compilers. A temporary log line per second, with each controller's
echo round trips, longest gap between ticks and view age, showed something else. All rows are single runs at full size.

| Observation | Figure |
|---|---|
| Mean echo round trip during the preload | 40 to 180 ms, against 4 ms when idle |
| The rule that shortens the probe period for a late view | Stayed at its minimum, and so kept 190,000 probes/s in those queues |
| An idle cluster beside 90 busy loops at nice 12 | Round trips of 28 to 58 ms and a stale view; 7 ms once the emulators had 8 processors of their own |
| Runnable switch threads per processor in a storm, beside 70 such loops | Up to 12 on one, while a loop at nice 12 had the next to itself |
| The same with each region confined to 3 processors | All 6 on one of the 3 |
| The same with each switch thread pinned to one processor | No refusal, but install p99 522 ms at 7,600/s instead of about 300 |
| Young collections at 7,700/s | 10 to 30 ms, and about every fourth 60 to 130 ms, mostly system time: the first touch of a huge page |

All 60 processes were in one session, which is one autogroup, and this kernel's load balancer ignored the nice values inside it.
That explains why priorities had gained so little. Once the view was stale, refused writes moved to the 40 controllers whose write path was
not yet compiled, which sustained the overload. A history only added enough load to start that.

The storm rows are first storms on a new cluster, with a history:

| Change, added to the rows above it | Preload, s | Refused reads | Restoration p99, s |
|---|---|---|---|
| None | 102 | 2,931 | 35 |
| Not kept: the fast compiler only, with a 160 MB young generation | 90 | 2,914 | 44 |
| [Encoded reports](encoded-reports.md), rarer failure scans, that young generation, cheap compilation for emulators | 94 | 2,934 | 31 |
| 8 processors without controllers; no age rule for probes; [reads that wait, and tighter ages](view-ages.md) | 37 | 37 | 15 |
| **A session per controller** | 38 | 0 | 9.8 |

The third row was a surprise, since its parts had been the largest in the profile. The fourth changed four things at once. The reserved processors
alone took a warm storm from 264 refusals to 145, with 6 of them; the other three were not measured alone.

| Then, writes only | Install p99 at 7,700/s, ms |
|---|---|
| As above | 230, 287, 278 |
| `-XX:+AlwaysPreTouch` on a smaller heap, sessions for emulators too, batches at most 10 ms late instead of 20; with a history | 234, 193 |

Touching the heap removed the long pauses (at most 44 ms in the 14 logs read) and did not change the 41 s of `local up`. At 8,750/s the p99 was then 250 ms, and at 10,000/s 300 ms.

An echo still costs about 55 us on both ends together, two thirds of it in the kernel, and three packets: no data follows the reply within the
40 ms of a delayed acknowledgement. Unix sockets would be cheaper, but no real switch can use them, so they would only improve the benchmark.

## Not built

- Holding restoration back while the view is late.
- `io_uring` for the switch connections.
- One cache line per link for bookings and labels together.

## Repeated comparisons

| Commit | netquorum, 48 | etcd, 48 | ZooKeeper, 48 | etcd, 5 | ZooKeeper, 5 |
|---|---|---|---|---|---|
| 73ca52a | 9,276 writes/s at p99 219 ms | 405 | 405 | 1,470 | 4,007 |
| ac3182a | 9,950 at 177 ms | 508 | 475 | 1,069 | 4,001 |

The write path hardly changed between them, so the difference is probably variation. Another cluster, just before 73ca52a, reached p99 250 ms already at 8,702/s.

## As built at commit 9f978fd3

### Peer comparison

    benchmarks/compare-peers --directory comparison --members 5,48

Its results understate etcd and ZooKeeper, so no comparison is published. Their client races optimistic transactions against each other;
a single admission process that batches its writes into either one commits more writes per second than netquorum does.

The command needs `etcd` on the `PATH`; Maven fetches ZooKeeper. It starts each system in turn on this
machine with fsync on, loads the reservations, and doubles and then bisects the offered rate. A rate
is sustained if one of two trials has p99 under 250 ms and no timeout. Every trial is in
`results.json`. The peers run at every size in `--members`, and netquorum only at the largest. netquorum
first gets 90 s of unmeasured load for JIT compilation, and its clients use one controller per region.

The peers get paths that were computed beforehand, only the writes that fit, and no rules to install.
A write is one transaction that compares and updates each link of its path and writes the
reservation, with retries on conflict. Clients connect to the leader and share a cache of link
values, so a write without a conflict takes one round trip. Conflicts on busy links limit the peers;
`--zipf 0` shows them with uniform endpoints. netquorum computes the paths and installs the rules
within the measured time, and each of its histories must pass `check`.

### Compilers and thread priorities

The optimizing JIT compilers of controllers and emulators would compete with the cluster for minutes, so `local up` restricts them.
The first row that fits applies:

| Condition | Compiler |
|---|---|
| At least four cores per controller, or two below 100 switches | The JVM's default |
| More than two controllers per core, or fewer than 100 switches | Only the fast one (`-XX:TieredStopAtLevel=1`) |
| Otherwise | The optimizing one, with little inlining and without loop unrolling, vectorization or escape analysis |

Each process has its own session, so Linux's autogroup scheduling shares the processors evenly between processes. Controllers are
kept off two processors per three emulators, at most a quarter of all. Their heaps are touched at the start.

Priorities keep requests from starving the threads that keep the view fresh. They do not apply to the `controller` command.

| Threads | Nice value |
|---|---|
| Emulators, and a controller's garbage collector and its switch thread | 0 |
| JIT compilers | 12 |
| A controller's other threads | 8 |

The values are absolute, so for a user who may raise priorities they also override `nice`.
`NETQUORUM_JAVA_OPTIONS=-XX:ThreadPriorityPolicy=0` turns them off.

With more than 420 switches per core, probing each switch every 120 ms would take over a quarter of the machine. `local up` then
lengthens that period by up to 140 ms, with `-Dnetquorum.probeExtensionMillis`, and the view is older by as much.
