# OUTAGE-905: a controller that never became a member lowered the state limit

**Found by** an independent model tester of the operator's tools.

**How it showed.** Three members with 512 MiB held 30,000 reservations. A fourth with 256 MiB died while it was being added. For the 30 s of the attempt, reserves got `NO_CAPACITY`, and a broken path stayed `DOWN`.

**Cause.** The limit followed the smallest heap of all replicas, joining ones included. They also counted among those that share the rules.

**Fix.** Only voters count. A joining controller must load the state before it votes, so one whose heap cannot hold it fails by itself. One that does join lowers the limit, as documented.

**Test.** `LifecycleTest.heapOfAJoiningControllerLimitsTheStateOnlyOnceItIsAMember`. **Cost.** The state can grow beyond a joining controller's limit while it catches up.
