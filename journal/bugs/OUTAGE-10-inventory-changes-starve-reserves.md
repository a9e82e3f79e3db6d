# OUTAGE-10: inventory changes starve distant reserves

**Found by** independent model testers of admission and of recorded histories.

**How it showed.** While capacities changed continuously, every reserve at a distant controller timed out.

**Cause.** The leader rejected any search from another inventory revision, and a distant origin was always one behind.

**Fix.** Only a first attempt needs the current revision. After its rejection the origin's inventory is as new as the request, so later changes are concurrent with it.
The leader checks the candidate's links, delay and egress port against its own inventory.

**Test.** `ChangingInventoryTest`.

**Cost.** A write that races with an inventory change takes two commits, and its path is the shortest of the inventory at its search.
