# WRONG-47: `local up` disconnected a link that the inventory kept

**Found by** an independent model tester of the operator's tools. After a link was deleted from the topology file, a reservation over it was `INSTALLED`, and its packets left at the source.

**Cause.** The fix of WRONG-40 limited the emulated network to the file, but a load removes nothing from the inventory.

**Fix.** An emulated switch stays while the inventory has it, and the emulators get every link of the inventory between their switches.

**Test.** `LocalClusterTest.elementsDeletedOnlyFromTheFileStayEmulated`.

**Cost.** None.
