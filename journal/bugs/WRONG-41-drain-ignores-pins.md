# WRONG-41: `drain` ignored a pinned write quorum

**Found by** an independent model tester of the operator's tools, by reading. With W pinned at 3 of 3, a controller "can be stopped", and no write is acknowledged afterwards.

**Cause.** `Lifecycle` compared the remaining members only with a majority.

**Fix.** The reply that completes a drain also compares them with each pinned write quorum of a strong class.

**Failed attempt.** Refusing the drain from its start would have broken the audit, which drains a leader under random pins only to move the leadership.

**Test.** `LifecycleTest.drainDoesNotCompleteWhileAPinnedWriteQuorumNeedsTheMember`.

**Cost.** Such a pin must be lowered before `drain` succeeds.
