# MINOR-33: a lagging controller refuses a token that was created again

**Found by** an independent model tester of the fix of [SECURITY-18](SECURITY-18-fork-undoes-revocation.md), in 4 of 6 runs. Without a leader, one controller answered 401 and another 200. It ended once all members ran.

**Cause.** A regression of that fix. An import listed no recent writes, so the merge applied the stored revocation to the new token of the same name.

**Fix.** An import lists a write for each token that it adds. Like all writes, those stay in the list for 1,024 later ones.

**Test.** `TokenReplicationTest.storedRevocationKeepsAnImportedTokenOfTheSameName` failed before. The tester's script passes.

**Cost.** None.
