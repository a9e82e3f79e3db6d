# OUTAGE-32: a write with a stale fence never succeeds on retries

**Found by** an independent model tester of the clients. It was a regression of the [write fences](LOSS-4-abandoned-writes.md).

**How it showed.** While another client kept writing the id, each repetition with a new fence got `STALE_FENCE` again.

**Cause.** Three things. The turn of a superseded write was keyed by its request id, which a caller without `request_id` does not repeat. A write with a current fence was refused
whenever another held the turn. And a write that was superseded in its own turn lost it.

**Fix.** Without a `request_id`, the turn is keyed by the body. A write with a fence from its caller waits behind the turns instead of being refused.
A write that is superseded in its turn stays first once, so that no write can pass it. The turn lowers the fence of the id only for the request that took it, since an equal request may have begun later.

**Test.** `AbandonedWriteTest.repetitionWithANewFenceAndANewRequestIdSucceeds` and the two cases after it. The tester's script was lost.

**Cost.** Two new proposal fields. A caller must repeat its write within 500 ms to keep its turn.
