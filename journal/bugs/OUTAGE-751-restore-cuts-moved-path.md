# OUTAGE-751: a restore cuts a reservation that has moved since the backup (open)

**Found by** an independent model tester of the operator's tools.

**How it showed.** 0 of 50 packets arrived until the source connected, 25 s later. A tester of restores got the same from a connected source, until the destination connected.

**Cause.** Each transit switch deletes its unknown shared rules when it is reconciled, although the source that uses them is not. A reconciled source drops the packets of an unbooked rule until each switch of the restored path has confirmed that.

**Failed attempt.** Transit switches [retained those rules](../lost-traffic.md#retained-rules-withdrawn), under a limit at the source's neighbor. The tester's script then delivered 50 of 50 packets, but lost reservations reached other customers ([SECURITY-873](SECURITY-873-retained-rules-deliver-lost-service.md)).

**Why it stays.** Until its source connects, the cluster cannot tell whether such a rule serves a restored reservation or a lost one. A connected source could keep its old rule, but the transit rules behind it are deleted for that reason, and their bandwidth is not booked.

**Expected failures.** `HistoryBreakTest.movedPathIsCutUntilItsSourceConnects` and `movedPathIsCutUntilItsDestinationConnects`.
