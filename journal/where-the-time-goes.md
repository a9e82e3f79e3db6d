# Where the time goes

## The question for separate machines

On 32 cores, 16 controllers, their emulators and the load generator use 23 cores when calm, and all of them in a failure ([restoration-on-segments.md](restoration-on-segments.md)).
That run cannot tell a slow design from a full host. Which stage takes the time when each of the 48 controllers has its own machine, at the reference size and at the national size?

## Method

`benchmarks/reference-cluster` with `standard-phases.json` and `--rule-limit 2000`, and its step `explain`. 48 controllers on 6-core virtual machines, 64 emulators on 16 with 8 cores, and 8 load generators;
TLS, the round trips of `wan.json`, and a network that runs through tunnels on the machines' own cores. Each controller logs the stages of one slot in 13, and each host samples its threads every 200 ms.
Times between hosts have the error of their clocks, a few ms. Times "from the failure" count from its planned time, so they include the 40 ms or so in which the load generator injects it.

## First table: d6f7b510, seed 4401, one run

Six of the 72 machines lost 1.1 to 4.2 cores to other tenants throughout, among them the one that emulates a half of Denver, through which most paths run. **They set every p99 of the writes.**

### How long, and the limit

| Job | p50 / p99, worst region | Limit | How the limit is counted |
|---|---|---|---|
| Install, 900 writes/s | 129 / 733 ms | 114 ms | Propagation of two commits and one installation, for the worst region |
| Install, 40,000 link events/s | 152 / 1,929 | 114 | The same |
| Install, 20,000 writes/s | 177 / 1,427 | 114 | The same; no thread used more than 0.6 cores |
| Restore 26,000 paths, the first failure | 632 / 2,146 | 95 / 1,650 | Propagation, plus the changes of the busiest ingress at 2,000 a second. That is summed over the load generators and both failures, so it is an upper bound |
| Restore 21,000 paths, the second failure | 417 / 1,540 | | |

### The stages of a write

All regions, in ms, each from the end of the previous stage:

| Until | Calm p50 / p99 | Its slowest 1%, mean | Storm p50 / p99 | Peak p50 / p99 | Its slowest 1%, mean |
|---|---|---|---|---|---|
| Proposed: queue and search | 0 / 6 | 149 | 0 / 101 | 1 / 113 | 263 |
| Applied by the ingress owner: the first commit | 49 / 70 | 34 | 56 / 699 | 63 / 180 | 78 |
| Other switches confirmed | 1 / 204 | 101 | 2 / 707 | 4 / 605 | 266 |
| Ingress written | 4 / 152 | 108 | 5 / 214 | 5 / 359 | 127 |
| Flow cache revalidated | 1 / 84 | -7 | 0 / 316 | 0 / 238 | 141 |
| Replied: the second commit | 45 / 138 | 129 | 51 / 651 | 61 / 249 | 237 |
| All | 102 / 383 | 515 | 114 / 1,133 | 130 / 761 | 1,112 |

The samples have 410, 446 and 9,353 writes, so the first two p99 rest on five writes each. The negative value is a trace that took the event of an earlier write of its slot.
The median write waits for the WAN 92% of its time. The slowest wait for a switch on a starved host: in the search, for a fresh report of it (3% of the calm writes repeated a search), and then for its rules.

### The stages of a restoration

Ms from the failure. "Controllers" is when 50%, 90% and all of them had taken their last sampled path through the stage.

| Until | First: paths 50 / 90 / 99% | Controllers | Second: paths | Controllers | The last one in the second |
|---|---|---|---|---|---|
| Detected | 128 / 164 / 354 | 162 / 189 / 1,217 | 91 / 120 / 168 | 135 / 146 / 169 | |
| Proposed | 150 / 315 / 759 | 467 / 714 / 1,231 | 121 / 153 / 269 | 139 / 171 / 377 | |
| Applied | 478 / 798 / 1,022 | 831 / 1,080 / - | 329 / 448 / 565 | 521 / 561 / 1,590 | A slower machine: it lost 3.4 of 6 cores |
| Other switches confirmed | 606 / 1,120 / 2,059 | 1,033 / 1,279 / - | 420 / 883 / 1,383 | 570 / 1,580 / 1,614 | The same |
| Ingress written | 647 / 1,176 / 2,129 | 1,032 / 1,289 / - | 454 / 1,011 / 1,577 | 580 / 1,586 / 1,831 | More work: it owns the busiest ingress, and 17% of the paths |
| Revalidated | 855 / 1,449 / 2,300 | 1,048 / 1,356 / - | 533 / 1,502 / 1,910 | 595 / 1,860 / 2,295 | The same |

The missing maxima belong to a trace whose path was not restored before the repair, and took the events of a later change.

### What the machines did until 90% had written their rules

Cores, as the mean over the controllers, in the first and the second failure:

| Threads | Running | Of that in the kernel, mostly sending | Waiting for a core | Most on one controller |
|---|---|---|---|---|
| State | 0.49; 0.32 | 0.03; 0.02 | 0.12; 0.05 | 0.70; 0.46 |
| Switch | 0.40; 0.32 | 0.13; 0.11 | 0.14; 0.05 | 0.63; 0.53 |
| Consensus | 0.16; 0.19 | 0.05; 0.06 | 0.15; 0.07 | 0.34; 0.42 |
| Search | 0.06; 0.02 | 0 | 0.04; 0.01 | 0.14; 0.05 |
| Admission, on the leader | | | | 0.60; 0.36 |
| Disk | 0.04; 0.04 | 0.02; 0.03 | 0.06; 0.03 | 0.06; 0.07 |
| JIT compilers | 1.10; 0.13 | 0.07; 0.01 | 0.20; 0.02 | 1.84; 0.82 |
| The host, of 6 | 3.32; 2.05 | | Disk wait 0.08; 0.12 | Stolen: 0.45; 0.36 on average |

The rest of the time the threads wait: until 120 ms for the report of the failure, and after about 560 ms for switches.

### Conclusions

- **The median of a restoration is serial work.** The leader decides, and every controller applies, all moves and their confirmations on one thread each: 19 to 24 us per path, or 0.4 to 0.6 s. More machines cannot shorten it. The searches, which are spread, take 30 ms.
- **The tail is one switch's rate**, and slower machines. The busiest ingress depends on the seed: its floor was 463 ms with seed 4302.
- The first failure of a process takes half as long again, in code that is not compiled yet.
- With their own machines, storm and peak cost the median 12 and 28 ms. Their seconds on 32 cores are a full host.
- The storm moved 69,000 paths in 10 s, more than two failed spines.

### What else the run showed

- In the partition, 4.6% of the requests failed, 84% of those with `STALE_VIEW`. 8,750 switches had connections only to the minority; they redial at random, and came over in rounds during the whole 12 s. The 3,500 with a standby in the majority went to four controllers, and took 2.0 to 3.3 s.
- `check` passed on 920,000 calls, but the final audit gave up: paths were still returning to better routes. Its timeout of 60 s was below the two minutes that a return may take, and is now 240 s.
- 4,628 of 51,718 paths counted as "repaired first". The controllers moved 51,117, and the stage logs show a detection for only 47,000, so `bench` probably counted paths that the storm had already moved off the second spine. That is not confirmed.
- **The national size did not start.** After 520 s the switches were not all reconciled, and the timeout that ended the run also lost its logs. By the figures above, echoes and tunnels alone would fill the emulators' hosts.

## The second question

Does the national size start with twice the emulator hosts, and without the starved machines? And how long does a switchover take across the real delays?

## Second table: bf3bf994, one run each

13 machines with 6 cores per region. The two that lost the most time in a probe of 12 s were left out, 4 run emulators, 6 controllers and one the load. The first attempt ended in [CRASH-320](bugs/CRASH-320-aot-cache-holds-machine-code.md).
The probe removed the worst machines only: in each phase some machine still lost 1.3 to 3.8 cores, the leader among them. All three histories passed `check`, without the final audit.

| Job, p50 / p99 of the worst region in ms | Reference, seed 4403 | 10% protected and no rule limit, seed 4404 | National, seed 4402 | Limit |
|---|---|---|---|---|
| Install, calm | 129 / 180 | 136 / 196 | 147 / 347 | 114 |
| Install at 10,000 writes/s | 233 / 466, as warm-up | | 164 / 1,268 | 114 |
| Install at 20,000 writes/s | 1,447 / 2,902 | | | 114 |
| Install in the storm | 222 / 1,184 | | | 114 |
| Switchover | | 38 / 96 and 40 / 91 | | 46 |
| Restore | 700 / 1,595; 25,000 paths | 958 / 3,764 and 767 / 1,850 | 1,974 / 13,771; 76,000 paths | p99: 1,360; 95; 2,070 |
| Restore while the leader's region dies | | | 6,824 / 12,747; 110,000 paths | |

Ms from the failure; paths 50 / 90 / 99%, then controllers 50% / 90% / last:

| Until | Reference | Protected, second failure | National | National with a dead region |
|---|---|---|---|---|
| Detected | 208 / 223 / 234; 224 / 241 / 248 | 56 / 71 / 86; 72 / 86 / 101 | 170 / 211 / 314; 213 / 242 / 1,331 | 122 / 488 / 756; 685 / 1,118 / 7,709 |
| Proposed | 227 / 259 / 761; 739 / 779 / 838 | 64 / 83 / 197; 87 / 413 / 445 | 857 / 2,515 / 4,183; 2,577 / 3,069 / 4,304 | 3,742 / 7,590 / 9,486; 9,096 / 9,694 / 9,952 |
| Applied | 737 / 954 / 1,398; 1,043 / 1,269 / 1,552 | 582 / 1,007 / 1,676; 1,154 / 1,716 / 1,905 | 1,131 / 2,662 / 4,303; 4,274 / 4,363 / 7,105 | 4,636 / 8,387 / 9,615; 9,769 / 10,034 / 10,054 |
| Ingress written | 817 / 1,261 / 1,754; 1,163 / 1,661 / 7,272 | 684 / 1,143 / 1,852; 1,553 / 1,867 / 2,009 | 1,976 / 3,299 / 13,861; 4,308 / 15,291 / 15,797 | 6,657 / 10,801 / 12,764; 12,179 / 13,293 / 20,579 |

Cores until 90% of the controllers had written their rules, as running / of that in the kernel / waiting for a core:

| Threads | Reference | Protected, second failure | National |
|---|---|---|---|
| State, mean | 0.34 / 0.03 / 0.06 | 0.39 / 0.03 / 0.06 | 0.21 / 0.02 / 0.05 |
| Consensus, mean | 0.15 / 0.04 / 0.07 | 0.14 / 0.04 / 0.07 | 0.17 / 0.05 / 0.07 |
| Admission on the leader, running / waiting | 0.44 / 0.30 | 0.62 / 0.28 | 0.29 / 0.13 |
| The busiest host, of 6; the mean; its disk wait | 4.2; 2.6; 0.07 | 5.1; 2.7; 0.06 | 3.5; 2.4; 0.10 |

### What stands in the way

- **The leader's machine is the one that fills.** With protection, 25,000 moves were proposed within 200 ms, and decided at about 23,000 a second, by a thread that ran or waited for a core 90% of the time. That is twice the time per path of the first table; the share of the new features and of the slower machine is unknown.
  At the peak, the leader lost 2.3 cores to other tenants, was found degraded, and handed over to a controller whose admission code was still interpreted. That one used 4.8 of 6 cores, 1.1 of them to compile and 0.4 for its own switches, and commits took 1 s for the rest of the phase.
  The next steps are a leader without switches, and less work per decision on its one thread.
- **At the national size the machines waited for the restorer's window**, which let 27,000 paths through and then 12,000 to 20,000 a second. It now grows with the number of switches.
- **Two slower machines set the national tail.** 3.4% of the paths waited 6 to 15 s for the confirmations of other switches. Two controllers that own spines had lost about 3 of their 6 cores, and their feeds were stale in every second reading; one of them applied the moves 3 s late. They had been degraded for 10 to 20 s shortly before, but not in this phase: the detector watches the consensus thread, and a stale feed does not count.
  My first guess was one transit switch, for which the report gave 15,450 rules, or 7.7 s. That figure is a sum over eight load generators, which count the same shared rules. Offline, with `SegmentSharing` at this size and seed, the busiest spine gets 2,275 rules, or 1.1 s.
  A split at a quarter of the highest degree would lower that to 0.85 s, for twice the additions and 12% more rules, and was not taken. The busiest ingress matters more: 5,778 changes in this run, and a p99 of 4.8 s offline.
- A restarted controller was ready after 23 to 33 s at the national size, and a wiped one after 35 s. Controllers held 2.1 to 2.7 GiB.
- 2.7% of the requests failed in the partition.

## The third question

Does the larger restoration window shorten the national restoration, and what does it cost new requests? And does a run at the reference size pass the final audit?

## Third table: 1af39581, seed 4406, one run

The machines were slower than before: in every phase one lost 3.0 to 3.6 of its 6 cores, and a calm commit took 76 ms instead of 63. `check` passed, and so did the final audit of 199,942 reservations, 30,000 switches and 240,000 link directions.

| Job | p50 / p99 of the worst region, ms | Limit |
|---|---|---|
| Install, calm | 155 / 288 | 114 |
| Install during the failure | 166 / 1,003 | 114 |
| Install in the storm | 209 / 3,815 | 114 |
| Install at 20,000 writes/s; none failed | 282 / 3,748 | 114 |
| Restore 19,000 paths | 623 / 1,262 | 95 / 335 |

| Ms from the failure until | Paths 50 / 90 / 99% | Controllers 50% / 90% / last |
|---|---|---|
| Detected | 115 / 153 / 192 | 136 / 171 / 216 |
| Proposed | 127 / 190 / 307 | 154 / 224 / 324 |
| Applied | 464 / 673 / 912 | 850 / 929 / 1,102 |
| Ingress written | 661 / 1,083 / 1,272 | 1,094 / 1,336 / 1,840, the owner with the most paths |

The largest step is again from the proposal to its application. The larger window took the proposals' p99 from 761 to 307 ms, on another seed.

**The national run has no result.** Its phases take 108 s, but the last barrier came after 210 s, and my timeout ended the run before the results were collected. Slow restarts of the killed controllers could cause that, or a slow final listing. So the window's effect at that size is not measured, and the slower end is not explained.

## The fourth question

The national size needs more than 32 cores, and its last result predates the larger restoration window, the degradation of late feeds and the adaptive batches.
Do they bring the restored p99 from 12.7 s toward 5 s, and the installed p99 at 10,000 writes/s from 1,268 toward 250 ms? Does a controller stay within 4 GiB, and is a wiped one ready within 15 s?

At the reference size, the switchover was measured only without a rule limit. How long does it take at 2,000 rule changes a second, with 10% of the reservations protected,
and what are the release's figures for the storm, the peak and the partition when no two controllers share a machine?

## Fourth table: ffb99fb0, one run each

The layout of the second table; both runs used the same machines, one after the other. In the probe, 99 of 104 machines lost less than 0.8 cores. Under the real load, 3 to 18 of the 88 lost more than 2 of their 6 in every phase.
So a busy loop predicts the loss poorly, perhaps because it never sleeps. The controllers got the best machines of the probe. **No earlier build ran on these machines, so no difference from the second table is attributed to a change.**
"Lost" is the mean and the worst machine, in cores. Latencies are the p50 / p99 of the worst region in ms.

### National size, seed 4561

`check` passed on 3.2 million calls, without the final audit. The switches were reconciled after 103 s, and the preload took up to 83 s.

| Job | Result | Second table | Target | Lost |
|---|---|---|---|---|
| Install at 1,000 writes/s | 161 / 372 | 147 / 347 | | 0.6; 3.6 |
| Install at 10,000 writes/s | 261 / 3,971; 8 of 445,000 failed, and 2,286 replies were not installed yet | 164 / 1,268 | 250 | 0.8; 3.6 |
| The same in the warm-up; with the commands; with the wipe | 329 / 4,579; 256 / 2,365; 361 / 4,559 | | | 0.7 to 0.9; 3.9 |
| Install at 20,000 writes/s | 2,163 / 7,553; the goodput was 10,448, and 39% failed, nearly all with `OVERLOADED` | | | 1.0; 3.4 |
| Restore 88,000 paths | 2,312 / 4,530; the last after 17.7 s | 1,974 / 13,771 | 5,000 | 0.7; 3.5 |
| Install during that failure | 184 / 1,345; none failed | | | |
| Restore 94,000 paths while the leader's region dies | 8,479 / 11,526; the last after 27.8 s | 6,824 / 12,747 | 5,000 | 0.7; 3.3 |
| Install during that failure | 290 / 4,588; 0.7% failed | | | |
| Resident memory, median and largest | 2.3 and 3.0 GiB | Up to 2.7 | 4 | |
| Ready after a restart; after a wipe | 23 to 29 s; 26 s | 23 to 33; 35 | 15 | 0.9; 3.2 |
| The whole topology, by the CLI | `STALE_VIEW` after 15.8 s: a reply was 599 ms old | | | 0.7; 3.4 |
| The load of a region; the whole load | 7.6 s; 42 s | | | 0.7; 3.5 |
| `list --state down`; a backup | 1.2 s; 13.9 s | | | 0.7; 3.6 |

The commands outlasted their phase: the whole load overlapped the first failure, and the last two ran at 1,000 writes/s. The floor of the restored p99 was at most 1,235.
2,216 of 186,090 paths counted as "repaired first" and have no sample. That is over 1%, so the true p99 may be higher.

### Reference size with 10% protected, seed 4562

`check` passed on 906,000 calls, and so did the final audit of 197,487 reservations. Its new conditions for protected reserves and switchovers raised no alarm.

| Job | Result | Second table | Limit | Lost |
|---|---|---|---|---|
| Install, calm | 168 / 331 | 129 / 180 | 114 | 0.9; 3.6 |
| Install at 10,000 writes/s, as warm-up | 411 / 1,866 | 233 / 466 | 114 | 0.9; 3.6 |
| Install during the failures | 179 / 1,521 and 178 / 962 | | 114 | 0.9; 3.8 |
| Install in the storm; none failed | 249 / 2,109 | 222 / 1,184 | 114 | 0.9; 3.6 |
| Install at 20,000 writes/s; 2 failed, and the goodput within the phase was 16,049 | 1,445 / 3,162 | 1,447 / 2,902 | 114 | 1.0; 3.9 |
| Restore 18,000 and 17,000 paths | 1,368 / 3,518 and 635 / 1,537 | 700 / 1,595 | 95 / at most 1,928 | 0.9; 3.8 |
| Switchover of 2,000 and 1,400 paths | 83 / 546 and 65 / 183 | 38 / 96 and 40 / 91, without a rule limit | 46, plus at most 185 at p99 | 0.9; 3.8 |
| Failed requests in the partition's phase | **28.8%** | 2.7% | | 1.1; 3.8 |

The floors are sums over the load generators and cover both failures. 856 of 39,687 paths counted as "repaired first", among them 263 of the 3,654 protected ones.

### Stages

A write, p50 / p99 in ms, each from the end of the previous stage:

| Until | National, 10,000/s | National, 20,000/s | Reference, calm | Storm | Peak | Partition |
|---|---|---|---|---|---|---|
| Proposed | 1 / 153 | 47 / 1,871 | 1 / 8 | 1 / 165 | 18 / 1,527 | 25 / 1,826 |
| Applied | 82 / 191 | 434 / 2,797 | 65 / 99 | 71 / 925 | 422 / 1,255 | 128 / 1,491 |
| Other switches confirmed | 11 / **3,435** | 79 / 7,350 | 1 / 251 | 8 / 1,129 | 22 / 1,830 | 143 / **12,741** |
| Ingress written | 10 / 409 | 8 / 1,671 | 7 / 87 | 10 / 194 | 7 / 169 | 20 / 2,059 |
| Revalidated | 0 / 166 | 15 / 323 | 0 / 118 | 10 / 171 | 11 / 156 | 11 / 351 |
| Replied | 79 / 297 | 368 / 2,223 | 60 / 158 | 66 / 923 | 378 / 1,282 | 116 / 3,935 |

A restoration, in ms from the failure, for 50 / 90 / 99% of the paths:

| Until | National | With a dead region | Reference, first | Second |
|---|---|---|---|---|
| Detected | 232 / 273 / 341 | 110 / 361 / 745 | 136 / 187 / 298 | 105 / 135 / 160 |
| Proposed | 1,463 / 3,133 / 3,501 | 4,868 / 9,430 / 10,692 | 167 / 258 / 498 | 115 / 163 / 377 |
| Applied | 1,997 / 3,692 / 4,013 | 7,647 / 10,152 / 11,068 | 1,014 / 1,423 / 2,205 | 564 / 1,302 / 1,537 |
| Other switches confirmed | 2,276 / 3,843 / 4,537 | 8,309 / 10,517 / 11,431 | 1,325 / 2,462 / 3,422 | 658 / 1,328 / 1,554 |
| Ingress written | 2,295 / 3,857 / 4,570 | 8,329 / 10,579 / 11,486 | 1,345 / 2,554 / 3,467 | 668 / 1,368 / 1,573 |
| The leader's admission thread, running / waiting for a core | 0.77 / 0.14 | 0.47 / 0.29 | 0.68 / 0.24 | 0.78 / 0.15 |

### What stands in the way

- **The leader's admission thread sets the pace of a restoration.** It ran or waited for a core over 90% of the time in the three plain failures. At the national size it decided about 23,000 paths a second, no more than in the second table, so a still larger window is unlikely to help.
  The tail of 6 to 15 s at two starved owners is gone from the p99; the three controllers that lost the most time were degraded by about the time of the failure. With a dead region, the new leader lost 1.7 cores, decided about 9,000 paths a second, and was degraded later.
- **At the national size, switches never stopped moving, and I expected the opposite.** One to five controllers were degraded per phase, most returned after 10 to 40 s, and some were degraded again. In the 40 s at 10,000 writes/s, 28,000 switches got a new owner, and a takeover took 0.6 s at the median, 3.4 s at p90 and up to 18 s.
  The slowest writes waited for other switches, until their reply after 4.5 s. That fits the takeovers, but I did not match single writes to them. In the preload, five leaders in a row were degraded within 30 s, and the peak had two more changes of leader.
  The log does not say which signal degraded a controller, so the share of [late feeds](late-feeds.md) is unknown. The next steps are to log the signal, and to run the same machines with and without it.
- **The partition failed ten times as many requests as before.** Its 12,500 switches moved at once. Six seconds later two controllers of the majority were degraded, the new leader and one that lost 3.8 cores, and 9,000 more switches moved within 2 s. Takeovers took up to 11 s.
  Of the 63,975 failures, 60,481 were `OVERLOADED`, 1,772 `STALE_VIEW` and 1,721 of unknown outcome. The writes were already slow before the degradation, with a p99 of 2.6 s in Seattle in the first two seconds. Protection and the machines differ from the earlier runs too.
- At the reference size no controller was degraded, and no switch moved, before the partition. The peak waited for its two commits, with the admission thread at 0.68 running and 0.23 waiting. The first failure's tail is the owner of a quarter of the paths, which lost 2.8 cores.
- The calm median is the highest of all four tables, with no thread above half a core. The emulators' hosts lost 1.2 cores on average and up to 3.6, which is the likely cause.

### Mistakes

- The second run failed at its start, because the machines lacked `nft`. The rehearsal ran on a host that has it.
- The start-up cache was trained on a saturated host, where the training's preload reached 2,048 of 4,000 reservations, though its failures ran. In another build there it reached 210, and the failures never ran. On the 104 otherwise idle machines, 82 trainings reached all 4,000.

## Fifth table: the partition with and without the late-feed signal

The question, written before the runs: in the fourth table 28.8% of the requests failed in the partition, against 2.7% on an earlier build and other machines, and two controllers of the majority were degraded during the takeover.
Does the [late-feed signal](late-feeds.md) of 436a11c3 cause that? It needs separate machines, because on one host all controllers are late together, and the signal reports only an outlier.

**The signal is not the main cause: without it, 16.4% failed, between the 10.8% and 18.7% with it.** Three runs cannot exclude an effect of a few percentage points, and they do not explain the rise from 2.7%, because the earlier build did not run here.

One build of 777344d2 with a temporary property that makes the signal return 0, and a log line at each change of either signal. Reference size, 48 controllers, a rule limit of 2,000, no protection, seed 4563, no final audit.
The phases were the standard warm-up, calm phase and partition. All runs used the same 88 machines of 6 cores, without a probe, each in a new cluster. Processors differ between the machines, and their traffic passes through tunnels that use their cores.
Each partition cut off c13 to c32 for 12 s, and c33 became the leader. Times in seconds are from the cut. Latencies are the installed p50 / p99 of the worst region in ms. "Lost" is the mean and the worst machine, in cores.

| In the order of the runs | With the signal | Without | With |
|---|---|---|---|
| Failed requests in the partition's phase | **10.8%** | **16.4%** | **18.7%** |
| `OVERLOADED`; `STALE_VIEW`; unknown outcome | 14,739; 7,513; 1,635 | 27,514; 7,061; 1,818 | 36,148; 3,503; 1,836 |
| Replies that were not installed yet | 14,738 | 17,501 | 19,908 |
| Install in the partition's phase | 1,265 / 8,577 | 1,552 / 8,724 | 1,439 / 8,995 |
| Install, calm | 158 / 476 | 237 / 502 | 178 / 369 |
| Install in the warm-up | 1,314 / 4,981 | 761 / 4,055 | 524 / 1,808 |
| Degraded in the majority by the peers' round trips | c37 at 0.3 s | c36 at 3.7 s, c37 at 15.4 s | c36 at 3.8 s |
| Degraded in the majority by a late feed | c41 at 14.5 s | None | c37 at 9.7 s, c34 at 13.5 s |
| Degraded in the warm-up or the calm phase, all by round trips | c15, c19, c36, c43 | c15, c19 | c15, c36 |
| Proposed owner changes during the cut | 19,921 | 19,533 | 20,972 |
| The longest takeover, in s | 20 | 25 | 25 |
| Lost in the partition's phase | 0.7; 3.4 | 1.0; 3.5 | 0.9; 3.5 |
| Lost in the calm phase | 0.7; 3.4 | 1.2; 3.8 | 1.0; 3.5 |
| `check` | Passed | Passed | Stopped before its result |

- The failures began about 6 s after the cut in all three runs, with 1,100 to 1,300 in the next 2 s. The signal degraded nobody before 9.7 s. In the run without it, it would have fired for no controller of the majority before 15.5 s.
- In the third run, it degraded c37 during the cut, and most failures followed that. The run without it had its most failures in the same period, so that is no evidence of harm, and none of a gain.
- In every run, the older signal degraded one controller of the majority in the first 4 s. The hosts of c36 and c37 lost 1.7 to 2.9 cores in the last two runs.
- About 13,000 switches moved in the first 2 s, and about 7,000 to 8,000 more owner changes followed during the cut. Their causes were not traced. They and the takeovers of over 20 s are the next things to examine, with the earlier build on the same machines.

### Mistakes

- Six runs were planned. The second reused the first one's cluster identity with empty data directories, so its controllers found the runtime records of their predecessors, waited for a copy of the lost state, and correctly never became ready.
  I noticed only at the timeout of 10 minutes. Prepare a new directory for each run. The two later runs got a new `NETQUORUM_RUNTIME_DIRECTORY` instead, in the temporary directory and not in `/dev/shm`.

## The sixth question

Written before the runs. One machine with 32 cores cannot hold the national size, and in its partition all controllers are short of CPU together. Release 0.4.1 changes the scheduling of restorations, the takeovers and the moves of switches.
Beside 77f92c15, on the same machines and with the same `bench`:

1. At the national size and 10,000 writes/s without a fault, do switches still change owners, and is the installed p99 near 500 ms?
2. How long does a national restoration take while the leader's region dies? The target for the p99 is 5 s.
3. At the reference size, how many requests fail while c13 to c32 are cut off? The same runs give the switchover with 10% protected, whose target for the p99 is 100 ms.

The layout is that of the fourth table, 88 machines with 6 cores: each controller needs its own, and the national size did not start with half as many emulator hosts.

## Sixth table: 0.4.1 beside 77f92c15

Six runs on the same 88 machines, each in a new cluster, with the `bench` of 0.4.1 and without the final audit. In order: the reference size with b15bd0ee and 77f92c15, the national size with both, and the reference size with fd6c558a and 77f92c15.
That is one pair at the national size and two at the reference size, not the three that a comparison should have. Processors can differ between the machines, and their traffic passes through tunnels that use their cores.
Latencies are the p50 / p99 of the worst region in ms. "Lost" is the CPU time that other tenants took from the mean and the worst machine, in cores of 6.

### National size, seed 7211

`region-failure-phases.json` with a rule limit of 2,000. Six controllers lost 2.7 to 3.6 cores in the steady phase of 0.4.1, so **these were not healthy hosts**, and the first question stays open for those. Both histories passed `check`.

| Job | 0.4.1 | Lost | 77f92c15 | Lost | Limit; target |
|---|---|---|---|---|---|
| Install at 10,000 writes/s | 254 / 3,625 | 0.9; 3.6 | 610 / 4,608 | 0.9; 3.2 | 114; p99 500 |
| Its failed requests; replies not installed yet | 0.1%; 854 | | 9.3%; 26,532 | | 0 |
| Switches taken over in its 40 s | 11,143 | | 20,977 | | 0 |
| Restore 95,000 and 89,000 paths | 3,193 / 9,388 | 0.8; 3.7 | 6,361 / 17,777 | 0.8; 3.5 | p99 at most 2,400 |
| Restore 91,000 and 86,000 while the leader's region dies | 6,099 / 10,306 | 0.8; 3.6 | 13,238 / over 28,000 | 1.0; 3.7 | The same, plus an election; p99 5,000 |
| Failed requests in that phase | 1.7% | | 9.5% | | 0 |
| Paths still broken at the repair, in both failures | 33 | | 22,125 | | 0 |
| Reconciled after; the preload took, in s | 102; 91 | | 122; 125 | | |

The limit of a restoration is the rate of the busiest ingress, summed over the load generators and both failures, so it is an upper bound.
77f92c15 did far worse here than in the fourth table, where its plain failure had a p99 of 4.5 s. The machines, the seed and `bench` differ, so neither table says what a change gained against the other.

### Reference size

`partition-phases.json` with 10% protected and no rule limit. c13 to c32 were cut off for 12 s, and the leader was among them.
0.4.1 also spreads the third controller of each emulated switch over all near regions. So in the second pair, 77f92c15 ran with the emulator of 0.4.1.

| In the order of the runs | 0.4.1, seed 7201 | 77f92c15 | 0.4.1, seed 7203 | 77f92c15 | Limit; target |
|---|---|---|---|---|---|
| Failed requests in the partition's phase | **0.05%** | **21.8%** | **30.4%** | **25.4%** | 2% |
| Lost by the host of c33, the new leader | **0.4** | **1.9** | **2.6** | **2.9** | |
| Lost in that phase | 0.6; 3.7 | 0.8; 3.8 | 1.4; 4.0 | 1.1; 3.6 | |
| Seconds from the cut until c34 replaced c33 | Never | 4.3 | 15.5 | 7.4 | |
| Install in that phase | 714 / 5,935 | 1,418 / 8,880 | 2,392 / 8,659 | 1,210 / 8,724 | 114 |
| Replies that were not installed yet | 1,062 | 11,971 | 3,012 | 4,650 | 0 |
| Proposed owner changes | 17,399 | 25,310 | 16,996 | 28,258 | 12,500 |
| Failed in the next 10 s | 0 | 0 | 0 | 0 | 0 |
| Install, calm | 141 / 394 | 152 / 459 | 240 / 503 | 166 / 712 | 114 |
| Restore 16,000 and 21,000 paths | 798 / 2,043 | 729 / 4,825 | 899 / 2,012 | 679 / 1,470 | 95 |
| Switchover | 48 / 183 | 70 / 189 | 99 / 318 | 62 / 257 | 46; p99 100 |
| Protected paths without a sample | 4 of 1,828 | 6 of 1,773 | 492 of 2,436 | 1,341 of 2,517 | |
| Lost in the failure's phase | 0.6; 3.8 | 0.8; 3.8 | 1.3; 3.6 | 1.1; 3.6 | |

**These runs do not show that 0.4.1 handles the partition better.** It met the target in the one run whose new leader had a healthy host, and 77f92c15 had no such run. With a starved leader it failed more requests than 77f92c15.

### Stages, in 0.4.1

A write, p50 / p99 in ms, each from the end of the previous stage, with 77f92c15 in brackets. Its slow stages can contain the events of a later write of the slot.

| Until | National, 10,000/s | Partition, seed 7201 |
|---|---|---|
| Proposed | 1 / 436 (63 / 1,200) | 3 / 1,614 (65 / 1,875) |
| Applied | 74 / 298 (95 / 330) | 161 / 1,181 (138 / 1,811) |
| Other switches confirmed | 15 / **2,418** (120 / 20,560) | 33 / **2,882** (204 / 13,389) |
| Ingress written | 8 / 428 (12 / 4,014) | 17 / 479 (17 / 2,103) |
| Replied, after the revalidation | 75 / 484 (104 / 2,265) | 169 / 1,410 (136 / 3,429) |

A restoration, in ms from the failure: paths 50 / 90 / 99%, then controllers 50% / 90% / last.

| Until | National | With a dead region | Reference, seed 7201 |
|---|---|---|---|
| Detected | 288 / 347 / 385; 372 / 430 / 534 | 164 / 333 / 534; 504 / 623 / 3,853 | 138 / 204 / 295; 175 / 232 / 295 |
| Proposed | 1,200 / 2,023 / **8,770**; 1,969 / 5,507 / 10,531 | 2,378 / **7,212** / 9,497; 8,515 / 10,307 / 10,430 | 410 / 882 / **1,624**; 623 / 1,068 / 2,222 |
| Applied | 1,433 / 2,512 / 9,148; 10,059 / 10,388 / 10,597 | 5,122 / 8,380 / 9,636; 9,102 / 10,488 / 10,497 | 586 / 1,022 / 1,689; 1,233 / 2,035 / 2,282 |
| Ingress written | 3,258 / 5,931 / 9,580; 9,865 / 10,618 / 19,430 | 5,522 / 8,721 / 10,253; 10,077 / 12,108 / 29,462 | 846 / 1,388 / 1,947; 1,441 / 2,042 / 2,356 |

Cores until 90% of the controllers had written their rules, as running / of that in the kernel / waiting for a core. The rest of the time the threads were idle.

| Threads, mean of the controllers | National | With a dead region | Reference |
|---|---|---|---|
| Switch | 0.54 / 0.18 / 0.09 | 0.58 / 0.18 / 0.09 | 0.35 / 0.12 / 0.09 |
| State | 0.41 / 0.03 / 0.08 | 0.30 / 0.02 / 0.08 | 0.35 / 0.03 / 0.07 |
| Consensus | 0.17 / 0.06 / 0.12 | 0.12 / 0.04 / 0.12 | 0.16 / 0.05 / 0.10 |
| Search | 0.18 / 0.01 / 0.05 | 0.26 / 0.01 / 0.07 | 0.03 / 0 / 0.03 |
| Disk | 0.05 / 0.04 / 0.06 | Under 0.03 | 0.04 / 0.03 / 0.04 |
| Admission on the leader, running | 0.37 | 0.40, and 0.34 waiting | 0.48 |
| The mean host, of 6; the busiest; the disk wait | 2.8; 4.0; 0.04 | 2.7; 4.7; 0.01 | 2.7; 4.3; 0.03 |

### What stands in the way

- **In the partition, a starved leader stays.** With seed 7203, 0.4.1 kept c33 until after the healing, whereas 77f92c15 replaced it within 8 s. Its admission thread ran 0.24 cores and waited 0.31, and a commit took 0.5 s at the median, against 0.16 s with seed 7201.
  c34, which followed, lost 1.8 cores itself. Why the verdict came so late was not traced. The next step is to replace a leader whose threads wait that long, also during a large takeover.
- **The last proposer was a slower machine.** In both plain failures it was c28, which lost about 3.6 cores. At the national size, 90% of the paths were proposed after 2.0 s, and c28 proposed the last of its share after 10.5 s.
  The leader was mostly idle, so the next step is that others adopt a share that progresses slowly. At the reference size the proposals' p99 rose from 325 ms in 77f92c15 to 1,624. I did not separate the new scheduler's pacing from the slow hosts.
- **With a dead region, the new leader sets the pace.** It was elected after 0.6 s, but half of the paths were applied only after 5.1 s, and 90% after 8.4 s. Its host was the busiest, with 4.7 cores: 0.5 compiled, and it still served switches.
- **Switches still move without a fault (OUTAGE-540).** Of 11,647 proposed moves in the steady phase, 8,029 were `BALANCE`, 1,991 `OWNER_FAILED` and 992 `OWNER_SLOW`. Six controllers were degraded or recovering in it, and four of those were among the six slowest hosts.
  The rebalancing presumably returns what such hosts had lost. c47 and c28, two of the slowest, owned the ingress of 47% of the slowest 1% of the writes.
- The tracing of `bench` took 0.1 cores on each load generator during a restoration.

### Mistakes

- `check` failed on the first run, and found [WRONG-810](bugs/WRONG-810-new-reservation-starts-on-standby.md). The national run has that bug too, but no protected reservation. The run of the fixed build, with another seed, passed, as did both runs of 77f92c15.
- With seed 7203, many switchovers seemed to precede their failure, and counted as `moved_earlier_count`. All load generators but the first take the time of a failure from the failed switch's own emulator, which can apply it after its neighbors, on a clock that differs by up to 20 ms.
  That is the likely cause, and is not confirmed. Those two switchover figures are therefore unreliable, and all restoration times on separate machines can be too short by that delay.
- The build of the measured commit waited seven minutes for other work on the same machine, which cost the third pair at the reference size. Build before the machine is taken.
