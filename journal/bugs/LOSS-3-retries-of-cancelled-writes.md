# LOSS-3: the client retried abandoned writes

**Found by** an independent model tester. The caller held a derived future, so its cancellation, timeout or interrupt never reached the retries. Completing that future now ends them.

The fix, its tests and its cost are in [LOSS-4](LOSS-4-abandoned-writes.md).
