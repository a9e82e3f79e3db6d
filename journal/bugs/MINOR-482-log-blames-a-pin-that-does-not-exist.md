# MINOR-482: the log blames a pin that does not exist

**Found by** an independent model tester, in the logs of a secured cluster on saturated cores.

**Symptom.** Controllers logged `stalled by the pinned write quorum` many times, although no quorum was ever pinned.

**Cause.** `Readiness.update` names the pin whenever the log is ready and the controller is not. `QuorumProblems.isReady` has two more conditions: the tokens are current, and no majority is stalled.

**Fix.** `QuorumProblems.findUnreadyCause` returns the condition that failed, so the check and the message are one piece of code.

**Test.** `LifecycleTest.stalledMajorityIsNotReportedAsAPinnedQuorum`; `StatusTest` has the true pin. **Cost.** None.
