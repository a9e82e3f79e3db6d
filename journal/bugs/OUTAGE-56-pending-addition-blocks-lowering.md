# OUTAGE-56: a waiting addition blocks the lowering of W, and delays failover

**Found by** an independent model tester of request histories.

**How it showed.** Six controllers had W = 5, `add-controller` waited for an unreachable host, and two crashed. No write succeeded for 30 s. With three members, a crashed owner kept its switches for 4.7 s.

**Cause.** The leader refused every resize during a membership change, and since MINOR-13 the quorums are reset only after the catch-up. The majority that must suspect an owner counted the joining controller.

**Fix.** Until the catch-up ends, the leader accepts the policy's resizes and unpinning. It still refuses a pin, which the change would remove. Suspicions count only voters.
So does the leader's policy, which would otherwise have raised W to a majority that includes the joining controller.

**Tests.** `MembershipScenarioTest.writeQuorumIsLoweredWhile*` and `LifecycleTest.unreachableJoiningControllerDelaysNoFailover*`, which failed without the fix. The tester's scripts now measure 0.2 s and 0.1 s.
`changeIsAbandonedIfAJoiningControllerNeverCatchesUp` asserted the refusal of a resize, and now asserts that of a pin.

**Cost.** None.
