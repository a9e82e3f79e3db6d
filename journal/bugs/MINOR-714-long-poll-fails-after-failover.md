# MINOR-714: a Java long poll fails after a successful failover

**Found by** an independent model tester of the API.

**How it showed.** A poll of 30 s whose controller died after 20 s ended with `NO_QUORUM`, and named a healthy controller.

**Cause.** Each attempt asked for the whole `wait_for_change_ms`, which exceeded the call's deadline.

**Fix.** A repeated attempt asks for the rest of it.

**Test.** `ClientFailoverTest.repeatedLongPollWaitsOnlyForTheRemainingTime`.
