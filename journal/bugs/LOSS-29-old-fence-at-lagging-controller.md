# LOSS-29: a lagging controller trusts a fence from before `accept-disks`

**Found by** a model developer, by reading. It was not run on separate processes.

**How it would show.** An abandoned token change, pin or membership change undoes one that was made after `accept-disks`.

**Cause.** A controller refuses old fences only once it has applied the recovery. Until then it accepted a log index from the lost tail, which can exceed the indexes of later writes.
Reservations and the inventory compare sequence numbers, which a recovery skips ahead.

**Fix.** `CallFences` limits the log index of a fence to the one that the controller has applied.

**Test.** `CallFencesTest` checks the limit, not the whole sequence.

**Two later leads.** The Java client repeats a `STALE_FENCE` at the same controller at once, as if that had applied the newer write. That is harmless: each refusal is definite,
and the ninth moves the call to another controller. `WriteGuardTest.writeLeavesAControllerThatLagsBehindItsFence` passed without a change, and fails without that limit.
`FenceTracker` published a position after the recovery just before the new history key, so an API thread could have accepted an old fence in between. The key now comes first. `FenceTrackerTest` checks that order.

**Cost.** Those requests get `STALE_FENCE` at a controller that has not yet applied the previous write of their object. The Java client and the CLI repeat them.
