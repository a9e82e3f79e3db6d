# OUTAGE-770: after a restore, a protected reservation stayed on an absent switch

**Found by** an independent model tester of the fixes for breaks in the history. It was a regression from [OUTAGE-654](OUTAGE-654-restore-retires-standby-paths.md).

**How it showed.** Paths moved after the backup, and a transit switch of the backup's primary path did not connect to the restored cluster. An unprotected reservation moved in seconds. The protected one delivered 0 of 20 packets after 60 s, beside its healthy standby path.

**Cause.** An unreachable switch moved neither old path of a protected reservation, on the assumption that it still had its rules. The ingress switched over only from a failed path, and an unreachable one is merely uncertain.

**Fix.** The ingress uses its confirmed standby path while the confirmations of an uncertain primary path are overdue, and returns once they arrive (`PathPair`). That choice is local, so both paths stay booked.
If both paths have an unreachable transit switch, the primary path moves like an unprotected one (`PathHealth`).

**Other places.** `accept-disks` and a return to old directories take the same branches. An absent switch on the standby path alone delays only the confirmation. No path avoids an absent source or destination.

**Rejected.** A timeout of the exemption: it drops packets until it ends, and then gives up a standby path. A promotion: it gives up the former primary path, which is OUTAGE-654 again.

**Test.** `HistoryBreakTest.protectedReservationDeliversWhileTransitSwitchesStayAbsent`. The cases `x` and `x,y` fail without the fix.

**Cost.** The reservation stays `COMMITTED`, and its replies show the primary path, until the switch connects or is removed. If a third route connects before both of its paths, the move can cost the standby path.
