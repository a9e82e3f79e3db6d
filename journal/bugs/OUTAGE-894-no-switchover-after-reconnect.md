# OUTAGE-894: a source that reconnects without a majority does not switch over

**Found by** an independent model tester of restoration, as a lead from the code. The simulator confirms it. The switchover follows within 3 s once the owner reaches a majority again.

**Cause.** A restarted switch has forgotten its generation, so an owner fences each new connection only after a linearizable read of its ownership.

**Open.** One design was worked out and not built: if that read fails, ask the switch for its generation, and resume if it still equals the owner's epoch. No later owner can then have written to the switch.
But the majority may already have given the switch to another controller, which has not reached it yet. An epoch that was replaced before a connection began would then become its master, which the checker `SingleOwner` forbids.
An owner without a majority cannot tell that case from the absence of any leader. So this needs a decision to weaken that invariant, and a proof for cloned switches and controllers.

**Test.** `LocalSwitchoverTest.sourceThatReconnectsWithoutAMajoritySwitchesOverOnceThereIsOne` has the expected failure.
