# WRONG-602: a reservation is created on a removed switch

**Found by** an independent model tester that checked recorded requests. A service between two ports of one switch raced a drain and a removal, and became `INSTALLED` on the removed switch in 15 of 15 trials.

**Cause.** A second attempt may rely on an older inventory, since the leader checks its links. This path has none, and the ends were checked only for their range.

**Fix.** The leader rejects an attempt with a removed end. The origin resolves the name again, and answers `INVALID_ARGUMENT`, or uses the switch that has replaced it.

**Other places.** Resizes and restorations need an existing reservation, which a removal releases. The lead of a switch that returns with another dpid needed this bug.

**Test.** `ChangingInventoryTest.secondAttemptWithinOneSwitchCannotFollowItsRemoval`. **Cost.** Two bit tests per reserve.
