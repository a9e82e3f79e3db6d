# WRONG-40: `local up` wired the emulator differently from the inventory

**Found by** an independent model tester of the fix of LOSS-15. After a link without ports was inserted into the file, the packets of an `INSTALLED` reservation reached another switch.

**Cause.** The inventory imported the file against its stored ports and dpids, and the emulator imported it alone.

**Fix.** Each load writes the emulated network from the resulting inventory, limited to the file's switches and links. Other starts keep that file.

**Test.** `LocalClusterTest.editedFileWiresTheEmulatorsAsTheInventory`.

**Cost.** None.
