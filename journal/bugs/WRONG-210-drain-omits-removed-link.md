# WRONG-210: a drain reads empty while paths cross its removed link

**Found by** a random mix of all writes, drains, removals and faults on a local cluster of 7 switches. It traced every reservation between two reads of the drains,
and found traffic on a drained link in 12 of 988 samples, all after one removal.

**Trigger.** Drain a link, and remove it before its paths have moved. `remaining_count` fell to 0 at once, so `topology drain` told the operator to unplug a cable that
still carried traffic. A switch that withholds its barrier replies makes that last; without the removal, the count stays 1.

**Cause.** `DrainProgress` counted the paths of the links in the inventory. A removed link keeps its paths until their sources confirm the change.

**Fix.** It counts the removed links of the port or switch too.

**Test.** `MaintenanceTest.drainCountsAPathThatStillCrossesItsRemovedLink`.
