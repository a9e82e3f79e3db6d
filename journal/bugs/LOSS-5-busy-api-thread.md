# LOSS-5: abandoned writes behind a busy API thread

**Found by** an independent model tester. The request waited in its socket while the state thread ran, so no pause was detected, and its fence followed the later write.

The fix, its tests and its cost are in [LOSS-4](LOSS-4-abandoned-writes.md).
