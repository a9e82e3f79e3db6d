# Measurements on separate machines

Every attempt, in order. [figures-wan.md](figures-wan.md) has the method and the current
figures. Ranges are over the 8 regions, each with its own `bench`. Latencies are in ms.

## 1. First run: 4 cores per controller (29703c3)

20,900 writes/s held and `check` passed, with commit p50 64 to 125 and p99 159 to 669. Causes of the tail:

- G1's young pauses took 40 to 110 ms every 2 s. Each promotes about 12 MB into memory that was never touched, and a
  first touch costs 4.7 s per GiB on these virtual machines. With a pre-touched heap and 8 cores they take 15 to 25 ms.
- The JIT compiler still used up to a core per controller after a minute.
- The tunnels between the machines take about one core per controller. With the other three busy, a bare TCP connect
  inside a region had p99 24 to 27 ms; with 8 cores, 5 ms.

The same first-touch cost delayed `bench` with `-Xms6g` by up to 50 s. `--start-at-ms` now aligns the processes.

## 2. Collectors

| Collector | Cores | Pauses | Resident | Result |
|---|---|---|---|---|
| G1, the launcher's options | 4 | 40 to 110 ms | 0.7 to 1.05 GB after one minute | Holds 20,000/s |
| G1, pre-touched | 8 | 15 to 25 ms | 1.5 to 2.2 GB | Touches every expansion too |
| Generational Shenandoah, pre-touched, soft limit 700 MB | 4 | under 3 ms | 2.1 to 2.3 GB | Commits far beyond the soft limit |
| ZGC, soft limit 600 MB, TLS | 4 | | 1.5 to 1.7 GB | Takes a core; collapsed at 20,000/s (section 3) |
| ZGC, soft limit 640 MB, native heap trimmed | 8 | | 1.08 GB, shared memory included | Holds 20,000/s |

G1 stays the default: ZGC needs a spare core, and a soft limit that depends on the size of the network.

## 3. Faults, and a congestion collapse

The first fault run (no TLS) was mistimed: `bench` listed 200,000 reservations
through distant controllers, so most of its processes started after the partitions. Listings now use the nearest
region. The final audit then timed out, because it traced 1,000 packets per WAN round trip; it now traces 10,000. The 7
complete histories passed `check`.

The second run used TLS, ZGC and 4 cores. It began with 23,200 requests/s, more than that configuration can serve,
and fell to 8,000/s for the faults:

| Fault | Result |
|---|---|
| 20 of 48 cut off twice, the leader among them both times, then 24/24, while W cycled through 45, 25, 27, 25 each second | The 28 elected a leader within 1 s |
| Power loss on 6, one after the other | No request failed; commit p99 0.3 to 1.2 s |
| Power loss on all 48 | No write for 26 s |
| Two regions' disks limited to 20 operations/s, 35 s after that restart | 0.2% of requests failed; p99 7 to 8 s, with cold JVMs |
| 23 controllers killed | The 25 kept committing; 0.05% failed; p99 5 to 7 s |

`check` passed on 2.4 million calls and on the final audit of 312,874 reservations and 30,000 switches.

The overload did not end when the rate fell. Goodput stayed near 50 writes/s for 30 s, with latencies above 10 s. Each
controller proposed every unanswered write again once per second, so a backlog of more than 1 s multiplied the load on
the log, and the limit of 4,096 writes per controller admitted 10 s of work. Two changes (929f24d): a proposal is resent
only if a later one was applied or none was for 1 s, and new writes get `OVERLOADED` while 32 have waited for over 1 s.
The run that collapsed was not repeated on separate machines. A [local repetition](overload.md) still collapses.

After the 24/24 split healed in the first run, three terms passed in 4 s before a leader lasted. [elections.md](elections.md) has the search for the cause.

## 4. Where the commit latency goes (8 cores from here on)

The floor with the leader in Atlanta is 19.5 there and 56.5 in Seattle.

| Change, at 20,900 writes/s | Commit p50, Atlanta / Seattle | p99 range |
|---|---|---|
| Half of the controllers on G1, half on ZGC (9ce2535) | 58 to 72 / 100 to 107 | 96 to 605 |
| The same at 7,200 and at 730 writes/s | 47 / 88 and 39 / 79 | 75 to 117 and 47 to 99 |
| Timer lag lengthens batches only if the host is short of CPU (2709c24), and ZGC on all | 54 / 93 to 95 | 80 to 145 |
| Batch interval 1 ms instead of 3 | 53 / 95 | 77 to 184 |
| Batch interval 2 ms | 54 / 95 | 96 to 161 |

Timers lag by 1 to 2 ms on these machines even when half of the cores are idle. That had stretched the batch interval to about
22 ms: a follower made 44 disk flushes per second. I expected the fix to remove most of the gap to the floor; together with
ZGC it removed about 10 ms. Shorter batches gain nothing, so the interval stays.
A storm before that fix had commit p99 717 to 1,451 over its first 15 s.

## 5. Relays and direct acknowledgements

The settings alternated every 8 s in the same warm processes, through a temporary patch that reloaded them. With the
system properties `netquorum.directFanOut` and `netquorum.commitNoticesOnly`, they apply from the start.

| Setting, at 20,900 writes/s | Commit p50 in Seattle, Dallas, Atlanta (leader), New York | Worst region's p99 |
|---|---|---|
| Relays, direct acknowledgements (default) | 93 66 54 67; 95 63 54 63 | 145; 143 |
| Direct fan-out | 93 65 53 65; 97 68 63 68 | 178; 185 |
| Commit notices from the leader | 116 79 53 75; 113 75 52 75 | 210; 173 |
| Before 2709c24: default, direct fan-out, notices | 104 69 62 70; 105 72 66 77; 134 91 71 94 | 175; 320; 295 |

Direct acknowledgements save 10 to 22 ms outside the leader's region. Direct fan-out saves one hop and spends as much in
the leader, which sends 47 copies instead of 12. Both defaults stay.

## 6. What remains above the floor

A profile of the leader's log thread at 7,900 writes/s showed it 58% busy with no dominant cost: applying entries took 44% of
its Java time, sending batches 14%, and the policy 11%. A commit crosses 8 tunnel hops of about 1 ms, an fsync (p50 1.5,
p99 6.4), four batching delays and up to 7 turns of such a thread. At 730 writes/s that is 20 ms above the floor, and at 20,900 it is 30
to 37.

By mean latency, the policy put the leader in Atlanta (floors: mean 37.9, worst region 56.5) and not in Denver (41.1, 48.0). It now weighs the
mean and the tail equally (50e358a). The two then differ by 6%, less than the hysteresis, and in the next run the leader was in Atlanta
again.

## 7. Policy against pinned quorums (2709c24, ZGC)

The figures are in the manual. The policy's `reservation` quorums changed five times in 75 s: (25, 24) 1.7 s after the writes began, (38, 11) 2 s into the loss of the
region, (44, 5) and (45, 4) as its controllers returned, after (45, 4) in the warm-up. Its `topology` W was less steady: 1, 3, 1, 3, 48, 3 during the loss and the recovery, probably because
changes of ownership count as topology events.

## 8. Default settings (47acf6e)

| Run | Result |
|---|---|
| 60 s at 20,864 writes/s | Commit p50 48 to 93, p99 113 to 168; installed p99 196 to 256; view age p99 328 to 358 |
| Storm: first 5 s; next 15 s | Commit p99 360 to 1,044; 106 to 201 |
| Spine failure | 2,629 of one region's 25,000 reservations affected; restored p50 381, p99 508 |
| The same at 2,000 rule changes/s | 2,760 affected; p50 3,365, p99 8,253; none unrestored; 8,324 replies came after 4.5 s as not yet installed |
| Leader killed | Longest gap 570 to 965 |
| 5 owners paused; 5 killed | 22 of 26 and 23 of 26 successors had reconciled within 1.7 and 1.3 s, the others within 2.6 and 3.3 s; polling cannot tell those from later rebalancing |
| Restart under load | Ready after 5.5, 6.3, 6.6, 9.3, 10.0, 10.1 and 13.6 s |
| 8 s each at 30,258, 40,362, 50,334 and 60,308 writes/s | Worst commit p99 179, 473, 666 and 1,037; no failure; log threads 83% busy at 50,000 |
| Resident memory | 1.2 to 2.6 GB at 20,000/s, and 3.3 GB at 50,000/s |

`check --clock-error-ms 50` reported 1,901 rules as written up to a few ms after their installation. I had assumed that bound. Round-trip probes then showed that the
hosts' clocks differed by up to 108 ms, and with 110 the history passed. The restoration and visibility times of this section
compare two hosts' clocks, and so have that error. The clocks were set before the following runs.

G1 scales its target for pause time by the ratio of the heap to its maximum, down to 1%, so on a large machine it kept growing the heap.
821214f sets `GCTimeRatio`, the free ratios, `MALLOC_ARENA_MAX` and native heap trimming. It also probes switches every 120 ms instead of 160 while the host has
spare CPU.

## 9. TLS, another shape, and 512 emulator hosts (374a67e plus the change in 821214f)

| Run, 30 s at about 20,850 writes/s | Commit p50 | Commit p99 | Installed p99 | Age p99 |
|---|---|---|---|---|
| Clos, TLS, leader in Denver | 65 to 82 | 113 to 143 | 202 to 226 | 277 to 306 |
| Its storm: first 4 s | 110 to 161 | 654 to 944 | 1,351 to 1,507 | 429 to 475 |
| Its storm: next 8 s | 71 to 89 | 140 to 169 | 260 to 288 | 307 to 382 |
| Clos, 512 emulator hosts | 76 to 91 | 129 to 152 | 218 to 238 | 289 to 322 |
| Mesh, seed 7 | 61 to 81 | 249 to 649 | 308 to 795 | 286 to 319 |
| Mesh, 512 emulator hosts, wider margins (below) | 73 to 100 | 381 to 915 | 433 to 868 | 300 to 312 |

Resident memory fell to 0.70 to 1.31 GB, and the age by about 45 ms. The leader moved three times in the first 25 s of the TLS run, while the regions'
preloads started one after another, and then stayed.

The TLS run ended with two partitions of 20 at 10,800 writes/s, the leader first among the 28 and then among the 20, while W was pinned in
turn to 45, 25, 27 and 25. Writes stall while W is 45, so the longest gap was 1.5 s; 0.3% timed out. `check` passed. Its P5 check had no
evidence in any run: no reply to a write came from the cut-off side, and the history does not name the controller of a failed call.

On the mesh, 83 of 695,000 requests timed out after 10 s, and reads were unaffected. I assumed that they kept losing races for nearly full links, and doubled the
margin of the alternative path after each lost race, from 2% up to 32% of a link. That gave 96 timeouts, so I discarded it. The cause is not
established. If a whole cut is full, no uncontended path exists, and a request can keep seeing freed capacity that another takes first; counting attempts per
request would show that.

## 10. Replies after the logged retirement (cdab71f)

Since 3120515, every `INSTALLED` reply waits for a second commit, so sections 8 and 9 no longer described the product. One run repeated the measurement
on new machines with the default settings and TLS: 50 s of warm-up, 60 s without faults, then 10 s with a spine failure after 3 s. The leader was in Denver.
The clocks were set before the run, and after it they were within -3 to +9 ms of one reference host.

| Phase | Writes/s | Commit p50 | Commit p99 | Installed p50 | Installed p99 | Age p99 |
|---|---|---|---|---|---|---|
| 60 s without faults | 20,879 | 62 to 81 | 130 to 156 | 147 to 165 | 243 to 264 | 276 to 296 |
| 10 s with the spine failure | 20,841 | 68 to 86 | 283 to 503 | 161 to 179 | 646 to 788 | 342 to 392 |

- Against the TLS run of section 9, the installed p50 rose by about 17 (from 129 to 149) and the p99 by about 40. The commit p50 is unchanged and its
  p99 rose by about 15, so part of the installed tail may be variation between machines.
- The failure affected 2,867 of one region's 25,000 reservations. 84 were released first, and the other 2,783 were restored with p50 734, p99 1,103 and maximum 1,234.
  That misses the target of 1 s, which section 8 met with 508. 3120515 also limits the time that failure scans take, and section 8 had no TLS, no history
  in that run and a clock error of up to 108. One run does not separate these causes.
- Resident memory at the end of the 60 s was 0.66 to 1.45 GiB, median 0.90; 19 of the 48 controllers exceeded 1 GiB.
- No request timed out or was refused as unavailable. `check --clock-error-ms 20` passed on 2.9 million calls and on the final audit of 200,014 reservations and
  30,000 switches. P5 and the `NO_PATH` check had no evidence.

The storm, the ceiling, failover, restarts and the variations were not repeated.

## 11. Conflict repair, early installation and the new policy (d5bdc65)

The bench machines now have 4 cores (6 for the one that injects failures), and the emulators 3. No history was kept. All phases ran at about 20,850 writes/s, with the leader in Denver.

| Phase, in order | Commit p50 | Commit p99 | Installed p99 | Age p99 | Visible p99 |
|---|---|---|---|---|---|
| 30 s calm, after 45 s of warm-up | 83 to 98 | 150 to 173 | 292 to 306 | 280 to 292 | 90 |
| Storm, first 5 s | 207 to 290 | 540 to 876 | 1,283 to 1,478 | 410 to 468 | 164 |
| Storm, next 25 s, with a spine failure | 95 to 115 | 256 to 369 | 585 to 708 | 327 to 388 | 128 |
| 6 s calm, 90 s after the first row | 63 to 83 | 108 to 139 | 228 to 267 | 278 to 391 | 85 |

- Every write of the first row needed one attempt; the leader repaired 0.7% of them. Resident memory was 0.55 to 0.64 GiB, and peaked at 0.94 in the storm.
- The leader's log thread was 84% busy, and its host withheld 7% of the time. Applying took 32% of the thread's samples, predicting conflicts 19%, sending 9%, appending 8% and
  receiving 6%. The other log threads were 45% busy (relays 49 to 63%), the switch threads 34%, and the emulators' threads 29%, of which 42% was sending.
- Controllers answered 55 topology reads with `STALE_VIEW` during the storm, and more after later failures and repairs of a spine. No collection pause exceeded 55, and
  nearly every TCP retransmission was spurious, so neither explains them.
- The spine's reservations were restored with p99 6.2 s in the storm, and 1.6 to 2.8 s without it ([restoration-pacing.md](restoration-pacing.md)).

### Attempts to relieve the leader

The controllers restarted on the same machines with other JVM options, and a temporary patch changed the settings every 5 s. The `bench` processes started up to 5 s apart, so
neighboring settings overlap.

| Change | Result | Kept |
|---|---|---|
| Transparent huge pages on 40 controllers | Log threads no less busy than on the other 8; resident memory peaked at up to 1.37 GiB instead of 0.87 | No |
| A fixed marking threshold of 75% on 40 | 10 to 20% less pause time, and about 0.1 GiB more | No |
| No prediction of conflicts | The leader's thread 77% busy instead of 81 to 86; commit p50 and p99 unchanged | No |
| Applying in slices of 1 instead of 10 | No gain | No |
| A larger restoration window | Restored p99 0.7 to 1.1 s instead of 1.1 to 1.6 | Yes (84f20ce) |

I had read 84% as saturation. It is not: batches grow with the load, and at 40,132 writes/s the thread was 88% busy, with commit p99 130 to 206. With the unchanged settings this series had commit p50 56 to 81 and p99
87 to 133, and five spine failures caused no `STALE_VIEW`. The same machines had thus improved with time, whatever the options. I suspect first touches of
memory (section 1), so the next run touches some before it starts.

### Adaptive quorums

A first attempt was stopped, because setting the pins delayed one `bench` past the common start. The second passed 65 of 69 conditions: reads were 6.4 times faster than with majorities (5.8 against 36.7), and
`ownership` reads took 1.22 to 1.47 times as long as with the pinned R = 4 in three phases. The longest gap of the `kill` run was 573. The `read-optimized` run started
4 to 11 s late, so its region was lost during its storm phase, and I discarded the comparison. A run with clients on the controllers' machines also started late and was discarded.

## 12. The final commit (ca11099)

New machines, each of which first touched 3 to 6 GiB; the emulators pre-touched a heap of 1.5 GiB. Since section 11, the leader skips ownership rounds while nothing changes, the emulator updates only the rules of a changed
port, and calls have an admission limit. The manual has the figures. In order: two steady runs; a third that led into the storm and six spine failures; the
rule limit; failovers and restarts; the ladder; the partition; reads beside a controller; the adaptive benchmark; the mesh. Nothing was repeated or discarded.

- `bench` needed 14 to 17 s to start, and up to 30 with a history, where I had allowed 11 to 13. The processes of a run therefore started up to 8 s apart. Two regions' third steady run
  ended with 1.3 to 1.7 s of the storm (commit p99 275 and 335), and a restoration's effect on new requests appears in neighboring phases.
- By 500 ms interval and region, the median p99 of commits was 115 before the storm, 267 in its first 7 s (1,303 at most) and 115 after 8 s. That of installations was 234, 717 and 225; of ages 274, 283 and 244.
  `STALE_VIEW` replies in the storm fell from 55 to 1, and in the six later spine failures to none. The restored p99 in the storm fell from 6.2 to 1.7 s, with a maximum of 13.9.
- The tripled window gave restored p99 808 to 1,785 at 20,850 writes/s, against 1,604 to 2,800 at the same point of section 11. At 5,000 writes/s it was still 831 to 1,252, so the
  load of new requests is not the only limit. Each failure at 20,850 caused 1,400 to 2,900 `OVERLOADED` replies, all retried with success.
- With the rule limit, 85 topology reads got `STALE_VIEW`, presumably because probes wait behind rule changes. I did not find out why 2 sampled reservations stayed unrestored; the final audit after the repair passed.
- The ladder had a last step of 80,000/s. It shows 50,375 successes/s, but includes the writes that finished after the load fell, so it is not a throughput. During the steps of 70,000 and 80,000 the leader's
  resident memory rose from 0.97 to 1.58 GiB, and had not fallen 8 s later. The ceiling is below the 60,000/s of section 8, which had no TLS, no prediction of conflicts and no admission limit; I did not separate these.
- Failover times are from the signal to the last `Took over` line that names a failed owner. New owners were proposed after 0.20 to 0.37 s (killed) and 0.74 to 0.79 s (paused).
  After each death of the leader, its successor led after 0.3 s, and the policy later moved the leadership back to the restarted controller.
- In the partition, the new leader assigned 3,770 switches at once, but fencing waited 1.1 s for the lowering of the `ownership` W from 43. The other 8,500 were assigned to controllers that they were connected to only after 9 s.
  The `topology` W differed between controllers, and changed several times in the 8 s after healing.
- The adaptive benchmark ran its three settings with aligned starts, and passed 60 of 69 conditions; the `kill` report is that of section 11. The four failures on `topology` and `load` after the loss of the
  region did not occur in section 11. A first evaluation, from six of the eight `policy` reports, gave reads 6.6 times faster instead of 6.0. Its 18 restarts, six at a time at 8,000 requests/s, took 4.5 to 11.7 s.
- The mesh had no timeout in 812,000 requests, and only 16 of 625,728 calm writes needed a second attempt. Its restoration is the slowest: the leader skipped 10,653 repairs for lack of search budget, 8,281 restorations
  conflicted and 8,242 were outdated, on JVMs that were one minute old. The larger window probably adds to those conflicts; I did not measure the mesh with the smaller one.

## 13. The write path of decisions, step by step

From here on, each run is one execution of [`benchmarks/reference-cluster`](reference-benchmark.md) on new machines: 48 controllers with 8 cores, 64 emulators on 16 hosts,
TLS, and packets of up to 60,000 bytes. Cells are the p50/p99 of the worst region. The phases of this section lasted 6 to 15 s, and each history passed `check`. Many commits lie between the columns, so
they do not isolate one change.

| | Before decisions (909b8ac) | Decisions (41a9d33 with 9642501 and a31b629) | Paced proposals (f8d7b9c) |
|---|---|---|---|
| 700 writes/s: commit; installed | 71/107; 135/210 | 67/79; 88/125 | |
| 20,000 | 91/416; 178/561 | 86/296; 113/378 | 74/100; 101/147 |
| 40,000 | 294/1,993; 592/2,517 | 104/286; 137/319 | 84/141; 115/193 |
| Highest goodput | 33,400 | 76,900 | 91,000 |
| Goodput in overload | | 38,600 of 150,000 | 77,900 of 200,000 |
| Write gap: leader killed; drained | 1,479; 422 | 305; 114 | |
| Restored after a spine failure | 662/1,020 | 526/849 | |

- The first column is worse than section 12. The hypervisor withheld 3.1 to 4.2 of the 8 cores of one controller in Dallas. That gave Dallas its commit p99 (the other regions had 90 to 136), and
  presumably every region's installed p99 of about 400, since paths from everywhere cross that controller's switches. Its calm phase also inherited the backlog of the warm-up. The report now shows the stolen
  time, and short phases separate the rates. A controller in Seattle won the election after the kill, and 60,539 requests failed.
- The second run started 9 machines per region and left out the one with the most stolen time. The first and third used every machine.
- With decisions, an origin sent its proposals after every turn of its state thread. At 20,000 writes/s the leader's host spent 2.5 cores outside the controller and retransmitted 81 segments/s, and the commit p50 in
  its own region was 72. With proposals paced like the log's batches (2e24b23), those were 2.1 cores, 0.2 segments/s and 56.
- Requests for nearly full links starved below the ceiling: 31 failed at 40,000 writes/s and 473 at 60,000. After 2e24b23, 3 failed at 40,000 and 113 at 70,000. The leader's repair searches then expired
  although its search threads were 5% busy; each result waits for a turn of the admission thread.
- Link reads are 1% of the requests, but each scanned all open notices: 22% of a follower's state thread at 60,000 writes/s. The first fix (e8618cf) left 24% at 100,000 and 44% at 200,000, mostly in `BitSet.nextSetBit`.
- In the third run, two single-threaded processes of the test network were each about 90% busy on the leader's host from 20,000 writes/s on.

## 14. The final build (c9291bd)

Three runs, in this order: the default phases on 8 cores (seed 134), 1,500-byte packets (136), and 4-core controllers (135). The manual has the figures. No run was repeated or discarded.
The first took 441 s from the start of the controllers to the collection of the results. Merging and checking its 17.2 million calls took 80 s and 16 GiB.

- **Short phases hid a collapse.** Section 13 had 91,000 writes/s for 20 s and 77,900 in overload. This build reached 100,000 for 14 s, and then fell to about half. The run does not show whether the earlier build
  would have done the same in 60 s, or whether the starved controller in Dallas started it. The leader sent 172,000 TCP segments/s at 20,000 writes/s afterwards, against 108,000 before, and retransmitted 175/s against 1.
  `Replicator` takes a lagging follower out of the relay plan and sends it its own batches, so each one adds to the leader's traffic. That is the suspected cause. A shared budget for catch-up traffic, or catch-up through the relays, would test it.
- **Selecting machines did not work.** The controller that later lost up to 3.9 cores had the least stolen time of its region in the test before the run.
- No request failed up to 80,000 writes/s, where 113 had failed at 70,000 in section 13.
- Admission now prefetches the state for a batch of proposals, because hash lookups took 20% of its samples at 100,000 writes/s. Its thread was 77% busy at 80,000, against 88% at 70,000 before. That is not the gain of the
  prefetch: other changes lie between the runs, and this leader's machine was faster, as its switch thread shows (24% against 38% at 20,000). A comparison on one machine failed, because that machine was saturated.
- That comparison had one controller and offered it 40,000 writes/s, of which it served under 2,200 with either build. In one of the two runs, the final audit found extra rules on 10 switches. The audit then waited only for pending
  reservations; 3d62053 bounds the backlog of deletions, and c9291bd waits for constant tables. That run was not repeated.
- With 1,500-byte packets the medians at 700 and 20,000 writes/s were within 4 ms of the main run's, and the installed p99 at 20,000 was 243 instead of 146. The machines differed too.
- On 4 cores the leader's JIT compiler still took 0.23 cores after 45 s of load. The warm-up at 25,000 writes/s had a commit p50 of 439, and the phase at 20,000 followed it directly, so its p99 may include that backlog.
