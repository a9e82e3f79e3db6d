# WRONG-876: the bound on lost traffic misses a capacity that was raised after the backup

**Found by** an independent model tester of the operator's tools.

**How it showed.** The lost history had raised a link from 1,000 to 10,000 Mbit/s, and a reservation on it to 8,000. Its source did not connect, and a reserve of 8,000 was installed beside it on the next link of 10,000.

**Cause.** The [bound](../lost-traffic.md#the-bound) of an entry link was its capacity in the restored inventory.

**Fix.** The bound is at least the speed that the listed neighbor reports for the port, which no lost write can change.

**Test.** `LostTrafficTest.portSpeedBoundsALinkWhoseCapacityTheLostHistoryHasRaised`.

**Cost.** A link that is declared below its speed gets a limit sooner, and withholds more where no limit applies ([OUTAGE-871](OUTAGE-871-unconnected-switch-blocks-writes.md)).

**Other places.** A port that reports no speed, or less than it carries, still has the old bound, which is part of [WRONG-750](WRONG-750-restore-overbooks-link.md). The tester's emulated port reported 1,000 Mbit/s, so its script passes only once that is 10,000.
Assuming no bound at all would refuse every preemption behind any unconnected switch, and every write behind one that cannot be limited.
