# OUTAGE-29: busy common pool suspends retries

**Found by** an independent model tester of the clients.

**How it shows.** A Java call neither retries nor times out while the common `ForkJoinPool` is busy.

**Cause,** as reported; no patch has confirmed it. `RetryingCall.handleFailure` schedules retries on the common pool, and no timer enforces the deadline meanwhile.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-29` is an expected failure. It covers one case.
