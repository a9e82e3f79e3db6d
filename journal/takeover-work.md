# What a mass takeover waits for

**Problem.** With 20 of 48 controllers cut off at 8,000 requests/s, half or more of the requests failed (OUTAGE-171). A review by reading blamed the work of 12,500 takeovers, and the writes that hold their slots meanwhile.
All figures are from single runs of 48 controllers on one saturated 32-core machine, so only large effects count.

## Where the time went

Release 0.4.0 completed 700 writes/s in the partition, and 83% of the requests failed. On that machine 10% failed even before the cut.
The `Takeover` lines give the time of each step for the slowest switch of a batch. `WriteDispatcher` now logs the phases of the started and the failed writes, once a second while many fail.

| Step | Thread | 0.4.0, s | After the changes of the first table below, s |
|---|---|---:|---:|
| The ownership read and the role request | Consensus, state | 0.2 to 4.9 | 0.3 to 4.4 |
| The listing | Switch | 0.1 to 0.7 | 0.1 to 1.5 |
| The reservation read and the scan | Consensus, state | 0.3 to 3 | 0.1 to 2.8 |
| From then until reconciled | Switch | 0.2 to 20 | 0.3 to 6.4 |

In the second run about 60% of the held slots were writes that waited for their commit, and the leader shed proposals after 2 s. A linearizable read took 1.7 s.
**The log was the bottleneck, not the switches.** A quorum needs 25 of the 28 controllers, and a local cluster runs all threads but the switch threads at a low priority.

Profiles of three controllers in that partition:

| Thread | Share | Work |
|---|---:|---|
| State | 38 to 41% | `FailureScanner` visits all records on the unreachable links of 8,750 switches, every 1.2 s |
| State | 18% | Applying the log |
| State | 8 to 10% | Status calls, which clients use as health probes |
| Switch | 29 to 33% | The ticks, mostly their echoes |
| Switch | 2 to 4% | Comparing the listed tables |
| Search | 44 to 52% | Searches for moves |

## Changes

| Change | Gain by itself |
|---|---|
| A slice of rule tasks lasts half as long as the thread's preceding pass over its sockets, from 1 to 100 ms, and not 1 ms | With passes of 40 ms, the tasks get 33% of the thread instead of 2.4%, by a test. This is the likely cause of the 20 s above. A first limit of 25 ms left a backlog of 20 s on 8 controllers with 4 cores |
| The first flush of a listed switch is foreground work. It confirms the installed rules, and had waited behind the comparisons of all other switches | Not timed |
| A switch that a write or a query awaits is compared first | Not timed |
| An owner without a connection loads no table | 8,750 fewer loads in that partition, by counting |
| A write that waits for a fresh view holds no slot, and queues for the window again when it continues. It had held its slot for 0.8 s, which made the window late | A test has 5,000 such writes, and the next one starts at once |
| That write repeats no search while an endpoint has no owner that reports it | 2 searches instead of 7 per attempt, by counting |
| An overdue committed write leaves the window if its path has a failed owner, or a switch that changed its owner in the last 4.8 s. Each takeover exempts at most one window of writes | Up to 1,750 writes at a time in the first seconds of the partition, when 2,400 held slots |
| An owner ignores a standby's report of another generation for 0.5 s after its fencing. Such reports also wait in the comparison queue, and new connections are compared at 24 a second | 30 requests per race, and at most 720 requests/s per owner after a heal, by counting. Not timed |

These did not lower the failed share: it was 81%, in a run that already failed 54% before the cut. The profile then led to two more:

| Change | Gain by itself |
|---|---|
| An unreachable link makes the scanner visit only the unconfirmed records, since it moves no other | In a test with 1,000 records, under 1,000 link lookups instead of 18,018 |
| A status call keeps the marks of unreachable switches in bulk | It was 6% of a state thread. Not timed again |

The next run showed a mistake in the exemption. A write that left the window counted as no completion, so the window fell to about 30 slots per controller, and the cluster to 700 writes/s, although reads took only 0.6 s.
The commit of such a write now counts. In a test with commits of 0.6 s, none of 1,000 writes is left in the queue, instead of 457.

| Run, with all other changes of its time | Failed before the cut | In the partition | In the 16 s after it |
|---|---:|---:|---:|
| 0.4.0 | 10% | 83% | 84% |
| The first table | 54% | 81% | 78% |
| The second table | 11% | 70% | 31% |
| Commits count | None | 49% | 36% |

The runs differ in the CPU time that the host withheld, and in [owner changes](paced-owner-changes.md), elections, the [view](view-under-load.md) and priorities. No gain in this table belongs to one change.

**What stands in the way.** The required 21% and 4% are missed. In the last run the load alone filled the machine, at an installed p50 of 0.9 s. The last of the takeovers ended 10 s after the cut, each after about 3.5 s, of which the two reads took 2.3 s.
Meanwhile 570 to 5,400 of the 7,200 writes/s completed, and the queues shed the rest. The heal was followed by three elections in 4 s, and by 6 s with at most 1,500 writes/s.

Since [later runs](storm-and-partition-regressions.md), only a write whose commit took under 250 ms is exempted or counts as a completion.

**Costs.** A saturated switch thread with a backlog of rule tasks probes up to three times less often. For 4.8 s after a takeover, more writes can be in flight than the window allows.
A clone with another generation is found up to 1 s later after a fencing. One with the same generation, among 1,000 new connections of an owner's switches, is found after up to 42 s.

## Not built

| Option | Why not |
|---|---|
| A switch condition for a takeover | It would be exact, but adds two view reports per takeover at every controller, and a value that 0.4.0 does not know |
| No report of a switch until it is reconciled | Its link failures would be invisible during a long listing |
| Count the exempted writes against the switch, as for a faulty one | That limit refuses, and a burst after a takeover is feasible |
| A window that stays large while the latency is high | An origin cannot tell a delay from a queue. Before the cut, about 2,200 writes/s completed both with 12,000 and with 3,500 in flight. More writes would also lengthen the two reads of each takeover |
| One ownership read per connection, made in advance | A read that starts after the connection covers every later epoch too, so it would save one of the two reads: 40 to 60 ms when calm, and seconds here. It changes the fencing protocol, and there was no time for an independent test. It is the next thing to try |
| No revalidation at the takeover of a source | At most 2% of the CPU time, by counting, and the first resize would wait for it |
| No second fencing after a snapshot | The logs of the partition mention no snapshot. `OwnedSwitches.unloadRules` would be the way |
| A longer silence before a switch is unreachable | The owners closed no connection in either partition |

## Wrong guesses

- Slots that takeovers hold were not the main loss. They were a few hundred, beside thousands of queued writes.
- I expected listings, sentinels and duplicate detection to fill the switch threads. A takeover is cheap; its steps wait for starved threads.
- A start that had become twice as slow came from the sizes and repetitions of link probes (OUTAGE-800), and not from static rules. The probes filled the 4 MiB of a connection, whose close caused another takeover.
- A scaled-down cluster on 4 cores of a busy machine took 3.5 minutes to start, and failed 43% of its requests before any fault. It showed the backlog of slices, and nothing else.
