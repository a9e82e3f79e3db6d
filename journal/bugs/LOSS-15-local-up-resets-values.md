# LOSS-15: `local up` reset stored capacities and delays

**Found by** an independent model tester who followed public bug reports of similar systems. A restart undid acknowledged inventory changes.

**Cause.** Each start loaded the topology file again, with its defaults.

**Fix.** `InitialInventory` records the file's content, and loads each content once. A changed file keeps the stored values that it does not state.

**Test.** `LocalClusterTest.restartKeepsLaterInventoryChanges`.

**Cost.** To return to the file's values, run `topology load`.

**Wrong guess.** The start then waited for switches that an operator had removed. It now waits only for those that are in both the file and the inventory.
