# LOSS-27: an abandoned write undoes an inventory write that found nothing to change

**Found by** two independent model testers, of request histories and of the clients.

**How it showed.** With R = 1, a client abandoned a change of a link, got a new fence from the leader, and wrote the old value at a lagging follower. The reply was 200, and the
abandoned value stayed, in 12 of 12 rounds.

**Cause.** The follower's read missed the abandoned write, which was committed but not yet visible. It found nothing to change and proposed only to raise the fences. That proposal had no base
revision, and its fence covered the abandoned write. A removal that got `NOT_FOUND` took the same path. This is the mistake of [LOSS-23](LOSS-23-inventory-write-restores-old-value.md).

**Fix.** Such a proposal names its base revision, and is computed again after a conflict. Reservation writes are decided on the leader's state, and token and membership changes already name their base.

**Test.** `AbandonedInventoryWriteTest.requestThatFindsNothingToChangeIsComputedAgainAfterAWriteThatItsFenceCovers`. Both testers' scripts pass.

**Cost.** One more attempt if the inventory changes concurrently.
