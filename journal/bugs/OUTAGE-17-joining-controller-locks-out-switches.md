# OUTAGE-17: a failing add-controller made the majority refuse switch connections

**Found by** an independent model tester of the operator's tools. With one of three members lost and an unreachable joiner, a restarted switch stayed down for 22 s.

**Cause.** `IsolationDetector` and status counted joining controllers toward the majority.

**Fix.** They count voters.

**Test.** `LifecycleTest.unreachableJoiningControllerDoesNotCountAgainstTheMajority`. **Cost.** None.
