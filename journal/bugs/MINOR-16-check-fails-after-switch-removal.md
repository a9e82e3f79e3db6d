# MINOR-16: `check` failed if a removed switch was still emulated

**Found by** an independent model tester of the operator's tools. It ended with an index error.

**Cause.** `bench` recorded the events and tables of that switch with the index -1.

**Fix.** It records only the switches of the inventory.

**Test.** `BenchClusterTest.historyOmitsAnEmulatedSwitchThatLeftTheInventory`.

**Cost.** None.
