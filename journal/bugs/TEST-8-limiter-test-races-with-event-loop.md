# TEST-8: `InventoryRequestLimiterTest` races with the event loop

**Found by** a run of `bin/test` on 2 cores.

**How it showed.** `elementsOfACancelledLoadCountUntilItsHandlerEnds` got `OVERLOADED` for the load that follows the end of the cancelled one.

**Cause,** by reading. The test ends the handler from its own thread. `LocalCall` completes the result, and so releases the memory, in a task of the event loop.
A loop that is descheduled until the next request has arrived reads that request before it runs the task. A client cannot see this, since a reply follows the release.

**Fix.** The test waits for that task. Its assertions are unchanged.

**Cost.** None.
