# OUTAGE-23: view reads of the Java client ignored their timeout, blocked each other, or hung

**Found by** an independent model tester of the clients.

**How it showed.** Three reads of a dead switch delayed a read with a timeout of 1 s by 44 s. With 3,000 reads queued during a restart, 2,020 never completed.

**Cause.** `ViewSession` held its one slot across all retries of a call, and a queued call got its deadline only with the slot. Each read started inside the completion
of the previous one, so synchronous failures overflowed the stack.

**Fix.** The session orders attempts instead of calls (`ReadSession`), and drains its queue in a loop. The deadline starts with the call, and also ends its wait.

**Rejected.** Concurrent reads with merged tokens: replies could then complete out of order, which the manual rules out. Repeating each reply that the session has
overtaken keeps the order, but takes quadratic time for reads of different switches.

**Test.** `ClientProgressTest.viewReadPassesOneThatWaitsForItsRetry`, `timeoutOfAViewReadIncludesItsWaitForEarlierReads` and `closeEndsEveryQueuedViewRead`. Both reproductions pass.

**Cost.** A queue of reads that takes longer than their timeout now fails with `OVERLOADED`; it used to succeed late.
