# OUTAGE-29: a busy common pool suspended the retries of the Java client

**Found by** an independent model tester of the clients.

**How it showed.** While the application ran long tasks on the common `ForkJoinPool`, a call neither retried nor timed out.

**Cause.** `RetryingCall` scheduled its retries on that pool.

**Fix.** `ConnectionPool.scheduleTask` runs them on the client's own event loops, and at once when the client closes.

**Test.** `ClientProgressTest.retryDoesNotNeedTheCommonPool`. In the reproduction, the slowest call now takes 176 ms.

**Cost.** None.
