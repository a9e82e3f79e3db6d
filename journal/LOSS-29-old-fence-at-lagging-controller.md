# LOSS-29: a lagging controller trusts a fence from before `accept-disks`

**Found by** a model developer, by reading. It was not run on separate processes.

**How it would show.** An abandoned token change, pin or membership change undoes one that was made after `accept-disks`.

**Cause.** A controller refuses old fences only once it has applied the recovery. Until then it accepted a log index from the lost tail, which can exceed the indexes of later writes.
Reservations and the inventory compare sequence numbers, which a recovery skips ahead.

**Fix.** `CallFences` limits the log index of a fence to the one that the controller has applied.

**Test.** `CallFencesTest` checks the limit, not the whole sequence.

**Cost.** Those requests get `STALE_FENCE` at a controller that has not yet applied the previous write of their object. The Java client and the CLI repeat them.
