# WRONG-777: a load was refused although its dry run succeeded

**Found by** an independent model tester of the drain fixes. It is a regression of the unreleased fix of WRONG-687.
One load raised the delay of a link and the capacity of its detour, and the source had 40 paths and `max_meters` 64. The dry run succeeded, and the load got `NO_CAPACITY`.

**Cause.** `DetourPacker` planned the rounds on the changed inventory, but all except the last are applied before the change. No move applied, and the next plan had only one round.

**Fix.** The packer also makes each round on a copy of the state before the change, and plans another round only if all its moves apply there. The dry run now has the refusal of the load.
The load is still refused, as in 0.4.0. It succeeds as two loads, with the capacity first.

**Other places.** The batches of a large change also precede it, but their moves all fit at once, so those that do not apply are decided with the change.

**Tests.** In `RefusedRemovalTest`: `dryRunPlansNoRoundThatNeedsTheChangedInventory`, and `raisedDelayMovesPathsInRoundsIfTheOldInventoryHasTheirDetours` as its control.

**Cost.** One more copy of the state per plan and per order, and each move of an early round is simulated twice (not timed).
