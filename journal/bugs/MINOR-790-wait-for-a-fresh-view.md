# MINOR-790: a write waits 2.1 s for a fresh view, not 1.5 s

**Found by** reading, during the work on OUTAGE-171.

**How it showed.** The guarantees promise `STALE_VIEW` after at most 1.5 s. The Java client starts no attempt that its timeout might cut off, so the longer attempts made it give up after 6.3 s instead of 7.5 s, by calculation.

**Cause.** The limit was tested only after each backoff, and the last backoff ran from 1.3 to 2.1 s.

**Fix.** `FreshViewWaits` ends a wait at the limit.

**Test.** `WriteQueueTest.writeWaitsForAFreshViewForOneAndAHalfSeconds`.

**Cost.** A caller that does not retry gets `STALE_VIEW` for a view that is fresh after 1.5 to 2.1 s. The last search may still wait in the queue of an overloaded controller.

**Other places.** The wait for a source switch to confirm a path has no limit of its own, only the timeout of the write.
