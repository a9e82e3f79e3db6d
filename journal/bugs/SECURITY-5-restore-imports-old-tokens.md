# SECURITY-5: a restored cluster adopted the old cluster's tokens

**Found by** an independent model tester of the operator's tools. After a restore onto a host with its old directory, a revoked token worked and the new operator token did not.

**Cause.** `data/tokens` named no cluster, and survived the copy of the new directory.

**Fix.** The file names its cluster, and a foreign one counts as absent. That alone would miss a file from 0.2.0, which has no id and must stay
valid for an upgrade. `init` therefore writes a placeholder, which replaces the old file in the copy.

**Test.** `FileTokenStoreTest`.

**Cost.** Two new fields in that file.
