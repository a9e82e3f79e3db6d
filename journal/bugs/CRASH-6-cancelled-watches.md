# CRASH-6: cancelled watches retained records

**Found by** an independent model tester of load and limits.

**How it showed.** Watches that disconnected during their full state, under a load of resizes, exhausted a controller's heap.

**Cause.** A copy of the records retains each replaced cell until it is read to its end. An abandoned copy was left to a weak
reference, which every write read, and so kept alive during concurrent marking. Open copies had no bound either.

**Fix.** Watches, backups and the check of added links close their copy on every exit. `StateTransfers` estimates what the open copies
of watches retain, and above a sixteenth of the heap ends the oldest with `OVERLOADED`, but never the only one. The weak reference
remains for snapshots that the log does not write to their end.

**Rejected by calculation.** Charging each watcher for the whole state in advance would admit about 12 of 128 watchers at 200,000 reservations.

**Tests.** `RecordPagesTest.closedCopiesRetainNoCellsEvenWhileTheyAreReachable`, `StallTimeoutTest`, `StateTransfersTest`.

**Cost.** Several slow watchers that started at different times can have to repeat their watch.
