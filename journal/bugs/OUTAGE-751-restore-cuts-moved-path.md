# OUTAGE-751: a restore cuts a reservation that has moved since the backup (partly fixed)

**Found by** an independent model tester of the operator's tools.

**How it showed.** 0 of 50 packets arrived until the source connected, 25 s later.

**Cause.** Each transit switch deletes its unknown shared rules when it is reconciled, although the source that uses them is not.

**Why it stayed at first.** Until its source connects, the cluster cannot tell whether such a rule serves a restored reservation or a lost one, nor how much it carries. Keeping the rule would have turned this outage into an overbooked link.

**Fix.** Transit switches [retain those rules](../lost-traffic.md#retained-rules), and a limit at the source's neighbor keeps their traffic within the spare bandwidth.

**Tests.** `HistoryBreakTest.movedPathKeepsItsRulesUntilItsSourceHasLeftThem` and the two on retained rules. The tester's script on Open vSwitch delivers 50 of 50 packets.

**Cost.** Those rules keep their table entries. A lost reservation of that source reaches its last switch, and is delivered if a restored one has the same egress port.

**What remains.** The path loses packets if bookings take the spare bandwidth, and is cut in the [other listed cases](../lost-traffic.md#what-remains). When its source connects, that drops its packets until the restored path is confirmed, as for any unbooked rule.

**Expected failure.** `HistoryBreakTest.requestThatNeedsAllBandwidthCutsAMovedPath`.
