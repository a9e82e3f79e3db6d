# OUTAGE-171: a large partition on busy hosts fails many writes

**Found by** the benchmark of the reference network. **Still open**, and partly fixed.

**How it showed.** With 20 of 48 controllers cut off at 8,000 requests/s, half or more of the requests failed, mostly with `OVERLOADED`, and many after the heal.

**Cause.** About 12,500 switches change their owner, 8,750 of them twice, on a machine without idle cores. Each takeover needs a commit and two reads from 25 of the 28 remaining controllers, whose state threads also scanned all records on the unreachable links.
A saturated switch thread gave its rule tasks a few percent of its time. Writes that waited for any of this made the window shrink.

**Fix.** See [takeover-work.md](../takeover-work.md) and [paced-owner-changes.md](../paced-owner-changes.md). On one machine the failed share fell from 83% to 49%, and after the heal from 84% to 36%, in one run each. The aim was at most 21% and 4%.

The writes that this let out of their window then [delayed all others](../storm-and-partition-regressions.md). They now stay while commits are late (`WriteQueueTest.takeoverExemptsNoWriteWhoseCommitWasLate`). 42 to 48% still fail.

**Tests.** `TakeoverWorkTest`, `ComparisonQueueTest`, `TimeSlicedExecutorTest`, the cases of `WriteQueueTest` for fresh views and takeovers, and `RestorationSchedulingTest.unreachableLinkCausesNoVisitsOfConfirmedPaths`.
`PartitionCpuShortageTest` asserts the remaining symptom on one simulated core, and its absence on eight.

**Cost and failed attempts.** They are in [takeover-work.md](../takeover-work.md).

**Other places.** A snapshot still repeats the fencing of all owned switches. Clients use the status call as their health probe, and each call scans the network, which took about 0.5 cores in the partition. Neither was changed.
