# LOSS-17: the first `local up` after an upgrade reset stored values

**Found by** an independent model tester of the fix of LOSS-15. A capacity of 100 Mbit/s became 100,000 again, and a removed link returned.

**Cause.** That fix compares the file with a copy, which earlier releases did not keep. A missing copy counted as a changed file.

**Fix.** Without a copy, a stored inventory is kept, and the start says so.

**Test.** `LocalClusterTest.restartKeepsLaterInventoryChanges`.

**Cost.** A file that was changed together with the upgrade needs one `topology load`.
