# LOSS-7: abandoned writes after short pauses and network delays

**Found by** an independent model tester. Pauses below 500 ms and delays outside the controller left the fence after the later write.

The fix, its tests and its cost are in [LOSS-4](LOSS-4-abandoned-writes.md).
