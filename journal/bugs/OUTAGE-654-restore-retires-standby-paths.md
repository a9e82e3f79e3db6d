# OUTAGE-654: a restore gives up standby paths

**Found by** an independent model tester who followed the manual. It starts the controllers before the switches get their credentials. Meanwhile 20 of 20 standby paths were retired, and a lower priority took their bandwidth.

**Cause.** A recovery makes every path unconfirmed, and `PathHealth` retired an unconfirmed standby path across an unreachable switch as one that cannot be installed.

**Fix.** The state records the sequence number of the last [recovery](../history-breaks.md). An unreachable switch moves neither path of a protected reservation if that path is older, just as it moves no confirmed path. A failed link still does.

**Other places.** `accept-disks` had the same effect, and is fixed from cluster version 5. Moving the primary path off a late transit switch could cost the standby path too, so it stays.
A reservation without a standby path still moves, make before break and only onto free bandwidth: that gives up nothing, and repairs a path whose rules the lost history deleted.

**Rejected.** Waiting only until the switch has logged its lost labels. That entry can arrive before the view has the switch's links, and the path would be retired in between.

**Test.** `HistoryBreakTest.switchThatConnectsLateCostsNoStandbyPath`, for the source, the destination and both transit switches.

**Cost.** Such a reservation stays `COMMITTED` until the switch connects or is removed. It also delivered nothing if the lost history had deleted its rules there, which [OUTAGE-770](OUTAGE-770-protected-path-stays-on-absent-switch.md) corrected.
