# WRONG-652: event numbers repeat after a restore or `accept-disks`

**Found by** two independent model testers, of the operator's tools and of the API. An archive that deduplicates by `number`, as the manual says, dropped as many new events as were lost.

**Cause.** Events were added after the list of identifiers to advance was written, and neither copy of that list got them.

**Fix.** [A recovery](../history-breaks.md) continues the numbers at its time in microseconds, as it does revisions. That stays below 2^53. It changes the replicated state, so `accept-disks` needs cluster version 5 for it.

**Other places.** The function also advances revisions, watch positions, the inventory's revision, gates, labels and epochs. Page tokens of events hold a number, so an old one continues with the new events.

**Test.** `HistoryBreakTest.noIdentifierOfTheLostHistoryIsIssuedAgain`. **Cost.** Longer deltas in one page of each ring.

**What remains.** An independent model tester of recoveries put back a directory from before `finalize-upgrade`. That returns the cluster to version 4, which skips no event numbers, so 3 and 4 were issued again, and a second write with one `expected_revision` succeeded.
The next `finalize-upgrade` now skips the event numbers if a break preceded it (`ReturnBeforeFinalizationTest.secondFinalizationContinuesAboveTheLostEventNumbers`).
Until then no fix is possible in the state: at version 4, a replica of 0.4.0 may apply the same log, and must get the same numbers and revisions.
Expected failure, for the event numbers: `ReturnBeforeFinalizationTest.eventNumbersRepeatUntilTheFinalization`.

**The outdated revision** is fixed by the leader alone. Version 4 does store the break: the watch offset is its sequence number minus a log index, so older revisions are below it and newer ones above.
An `expected_revision` below it is refused. A `DOWN` record still has such a revision, so the refusal renews it, with an operation of 0.4.0, and a caller that reads again succeeds. A leader of 0.4.0 still accepts it.
Test: `ReturnBeforeFinalizationTest.revisionThatALostWriteHasExpectedIsOutdated`.
Adding the offset to event numbers in replies was rejected: a controller of 0.4.0 would give the same event another number, and an archive would store it twice.
