# OUTAGE-64: unused rules displace confirmed paths

**Found by** an independent model tester, on Open vSwitch. A switch lost its rules and had one entry per confirmed path. The egress rule of a blocked move took one, and another reservation delivered nothing.

**Cause.** `HopEntry` is urgent once its own rule has been held, since its owner does not pass on the confirmation of a whole path. By reading, a blocked new reservation has the same effect.

**Open**, not attempted. A fix has to update every hop at each logged confirmation, or reload the records before a repair.

**Test.** `FullTableTest.unusedRulesOfBlockedMovesDisplaceConfirmedPathsAfterARestart` asserts the symptom.

**Fixed** by the first of those; see [table-occupancy.md](../table-occupancy.md). The test now asserts that no confirmed path is displaced.
