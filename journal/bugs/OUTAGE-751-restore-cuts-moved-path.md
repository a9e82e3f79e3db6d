# OUTAGE-751: a restore cuts a reservation that has moved since the backup (open)

**Found by** an independent model tester of the operator's tools.

**How it showed.** 0 of 50 packets arrived until the source connected, 25 s later.

**Cause**, by reading. Each transit switch deletes its unknown shared rules when it is reconciled, although the source that uses them is not.

**No fix was attempted yet.** Keeping those rules until all sources are listed would widen WRONG-750, so the two need one design.

**Expected failure.** `HistoryBreakTest.restoreCutsAMovedPathUntilItsSourceConnects`.
