# LOSS-22: an abandoned write undoes a write that was repeated with its request id

**Found by** an independent model tester of the API, by reading the fix of [OUTAGE-32](OUTAGE-32-stale-fence-retries-starve.md).

**How it showed.** In a scripted cluster, a resize to 900 Mbit/s got `STALE_FENCE`, and a resize to 10 was then sent and abandoned. The first was repeated with its `request_id`
and succeeded. The abandoned one then took effect. It was not run against separate processes before the fix.

**Cause.** A write that used its turn recorded the position of its rejection as its beginning, if it had the request id of the turn. That is true within one call,
but a caller can send other writes between two calls with one `request_id`.

**Fix.** A turn gives its position only to the call that took it. The server's renewals of one request share a call id, and the Java client puts one per call into its fences.
Any other request is a call of its own, and begins at its own first attempt.

**Test.** `AbandonedWriteTest.repetitionWithTheSameRequestIdSupersedesAWriteAbandonedBeforeIt`.

**Failed attempt.** Random call ids made the simulator's traffic differ between runs of one seed, so it now supplies its own.

**Cost.** 10 bytes per proposal and 8 per fence. Concurrent callers that renew their own fences for one id can need a third attempt, as they already did without a `request_id`.
