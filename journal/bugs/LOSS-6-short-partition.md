# LOSS-6: abandoned writes after a short partition

**Found by** an independent model tester. A superseded write that was less than 1 s old was repeated with a new fence, while the partition held its cancellation.

The fix, its tests and its cost are in [LOSS-4](LOSS-4-abandoned-writes.md).
