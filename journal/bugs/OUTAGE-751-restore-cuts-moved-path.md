# OUTAGE-751: a restore cuts a reservation that has moved since the backup (open)

**Found by** an independent model tester of the operator's tools.

**How it showed.** 0 of 50 packets arrived until the source connected, 25 s later.

**Cause**, by reading. Each transit switch deletes its unknown shared rules when it is reconciled, although the source that uses them is not.

**Why it stays.** Until its source connects, the cluster cannot tell whether such a rule serves a restored reservation or a lost one, nor how much it carries. The backup may book all of its link for other reservations.
Keeping the rule would thus turn this outage into an overbooked link, which the fix of WRONG-750 could not prevent; see [traffic of a lost history](../lost-traffic.md#what-remains).
It could be kept where each of its links has room for the capacity of the source's links. That needs the unknown rules in the log, and was not built.

**Expected failure.** `HistoryBreakTest.restoreCutsAMovedPathUntilItsSourceConnects`.
