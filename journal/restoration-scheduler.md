# One scheduler for restoration

**Problem.** With 48 controllers on one machine, release 0.4.0 restored a spine's paths in a storm with a p99 of 17 to 30 s, and client writes took seconds meanwhile. About 60,000 other paths cross the 6,000 flapping links, and all moved at once.
Three more bugs had the same root, that no one place ordered and paced this work: [OUTAGE-720](bugs/OUTAGE-720-repair-restores-low-priority-first.md), [OUTAGE-722](bugs/OUTAGE-722-down-reservations-stall-writes.md) and [OUTAGE-723](bugs/OUTAGE-723-unprotectable-reservations-starve-others.md).

## Design

| Class | Order | Window |
|---|---|---|
| Broken by a link that stays down | Priority, across shares | Urgent |
| `DOWN` | Priority, across shares | Urgent; background while broken paths wait |
| On a suspect link, or not installable | Priority | Likewise |
| Broken only by flapping links | Priority | Background |
| Standby path missing or broken | First searches, then priority; in turn while they fail | Background |
| Improvement | | Background |

- **A link flaps** if it is damped, or has returned within a second, until ten fresh samples in sequence show it down. Damping alone starts too late, at the third failure, and lasts 8 s after a final one.
- **The windows follow the commit latency** (`CommitWindow`), so the rate is `base / (latency - target)`. At the reference size the urgent base is 2,500 with a target of 100 ms, and the background base 470 with 50 ms.
  The two thus share a saturated log about 5 to 1 without any message, and neither rate reaches zero. Strict priority would have needed agreement across shares, and a second rule against starvation.
- **Detection is not background work.** A link that goes down reports the records of the own share at once. Scans skip what is queued or waits.
- **Another share is adopted** only for a class without any decision in twice the commit latency, and later by more distant ranks. The earlier rule, 90% unchanged after 300 ms, would adopt every paced share.

## The review's mechanisms

Each was tested in simulated time, in `RestorationSchedulingTest`, with three controllers. The slow log takes about 1,000 moves a second.

| Mechanism | Before | After |
|---|---|---|
| 600 paths of a failed link, behind 6,000 on a flapping one: moved after 1.2 s | 0 | 600 |
| An unrelated write during those 6,000 moves | 3,753 ms | Under 600 ms, and all moves complete |
| Duplicates among 6,001 moves, with commits of 500 ms | 6,002 | 0 |
| Duplicates among 30 moves, with a degraded controller | 10 | 0 |
| Searches in 5 s for 30 unconfirmed paths to an unreachable endpoint | 780 | 0 |
| Decisions in 10 s for 30 refused preemptions, while a link flaps | 2,490 | At most 180 |

That detection waited for a scan was removed without a test of its own.

## What failed at full size

The first two runs had one seed and all other changes of the time, so neither isolates this design. Both were **worse than 0.4.0**, whose storm had a restored p99 of 29.5 s and an installed p99 of 6.8 s on that day.
Long pauses of the garbage collector spoiled both, but they showed how the first versions behaved in an overload that restoration had not caused.

| Run | Result | Cause in the scheduler | Change |
|---|---|---|---|
| 1 | A third of the spine's paths stayed broken; 20 to 60 decisions a second per controller | At a commit latency of 1 s the window stayed at its base. Queues held two to three shares | The urgent minimum grows to four bases in 2 s of backlog. Slots that leave the share leave the queue. A flapping link's records are visited only while their queue is short |
| 2 | 13% stayed broken; about 40 decisions a second per controller | Queues held up to eight shares. Checks of all links took about a third of the state threads | A suspected controller keeps its share while commits are slow. That check pauses for 1.2 s at this size |
| | | By reading: late confirmations narrowed the second window to an eighth of its base, and one failed search ended a batch that had waited long for its threads | That window has the same minimum. A batch may last as long as its hand-off, and hold 256 records |

My wrong guess was that restoration is the cause of a high commit latency whenever it runs. In the second run it decided about 1,000 moves a second in all, and writes still took 4.5 s.

## Where it stands

A third run, with all these changes and without those pauses. It is a single run, and includes every other change of that day.

| Storm | 0.4.0 | Now | Required | Target |
|---|---|---|---|---|
| Restored p50 / p99, 26,700 paths | 25.4 / 29.5 s | 6.6 / 14.9 s | p99 8.5 s | 3 s |
| Installed p50 / p99 | 2.6 / 6.8 s | 2.3 / 4.6 s | p99 2.8 s | 800 ms |
| Failed writes, of 30,000 | 43 | 18 | | |
| Paths still on flapping links after 30 s | Not reported | 42% of a sample | | None |

**Both required figures are missed, and the moves off flapping links did not finish within the storm.** Of 58,000 moves, under 2% were duplicates.
A fourth run, with the same scheduler, was worse: restored p99 16.5 s, installed p99 8.5 s, 17% of the writes failed, and 57% of the sample stayed on flapping links.

In the third run, the log decided about 2,100 moves a second, both while 10,000 were undecided, at a commit latency of up to 5 s, and while only the background window was open, at 350 ms.
The leader's admission thread ran for a tenth of that time, and waited for a processor for most of the rest. So the likely limit is that thread's share of a saturated machine, and no order can move 85,000 paths in 30 s at that rate.
In this run the growing minimum of the urgent window gained no throughput, and raised the latency. It helps only if the latency has another cause, as in the first run. A limit of two bases, and wider windows for flapping links, [gained nothing](storm-and-partition-regressions.md).

A minimum for moves off flapping links, of one base per 250 ms of commit latency, was built and dropped: it raised a write's latency in the simulated test to 666 ms, above that test's bound of 600.

## Not done

- **The plain failure of a spine.** The window of unconfirmed moves allows a burst of 45,000 at the reference size, so it does not hold back 23,000. [A window of 65,536](restoration-on-segments.md) and [the busiest ingress first](busiest-ingress-first.md) had gained nothing on one machine, and were not repeated.
  The window of undecided moves is new, and may cost time there. [Deferred confirmations](deferred-confirmations.md) do not count as late.
- **The first 300 ms of a storm** look like a lasting failure of 6,000 links, and get the urgent window.
- The base sizes and targets were calculated, not tuned.

## Moves without an end

A tester saw a full network with three priorities move 25 paths a second, at a falling rate, four minutes after the last write. A preemption gives a higher priority one more path, a retry adds a path, and an improvement lowers the delay of the same paths.
So the sequence is finite unless victims leave in vain, and such attempts now back off. In simulated time, 2,500 requests on 24 switches left about 600 reservations `DOWN`, and the last change came within 20 s, or 40 s with 30% protected.
`RestorationConvergenceTest` keeps a smaller case. With 8,000 requests on 60 switches, 1,561 of 3,620 reservations were `DOWN`; 373 changed in the first 30 s, 4 in the next, and none afterwards.
Each run of the [maintenance simulation](maintenance-simulation.md) must end without a change too. The tester's workload was not repeated on real processes.
