# LOSS-23: an inventory write restored a value that another had changed

**Found by** an independent model tester of the attempt at OUTAGE-39. A write of only the delay restored the old capacity, and both writes were acknowledged, in 4 of 16 rounds.

**Cause.** A fence from the leader can cover a write that a distant controller has not applied. The change was computed on that older inventory, passed the fence, and no longer needed the current revision.

**Fix.** That attempt is undone: a change applies only to the revision on which it was computed. No release had the bug.

**Test.** `ChangingInventoryTest.changeThatWasComputedOnAnEarlierRevisionIsComputedAgain`. The attempt's own test asserted the opposite.

**Cost.** [OUTAGE-39](OUTAGE-39-inventory-write-starves.md) needed another fix.
