# OUTAGE-14: unrestorable reservations delay others

**Found by** an independent model tester of earlier bug reports.

**How it showed.** 40,000 reservations without a path delayed the restoration of an unrelated one.

**Cause.** `FailureScanner` scanned no new failure while `Restorer` had a backlog, and that backlog was one FIFO queue.

**Fix.** A backlog suspends only rescans. `FairSlotQueue` serves the failed links in turn, and the sources of `DOWN` reservations.

**Test.** `RestorationProgressTest.backlogOfSearchesWithoutAPathDoesNotDelayAnotherFailure`.

**Cost.** One more scan per new failure during a backlog; it decodes no queued record.

**Limits.** Reservations of the same failed link share one queue.
