# MINOR-5: token recover failed at 5,000 tokens

**Found by** an independent model tester of secured clusters. The error said to revoke a token, which needs the lost one.

**Cause.** Recovery shared the limit of creation.

**Fix.** Recovery may exceed it by 500. It is not unlimited, because the whole table must fit in one command.

**Test.** `TokenReplicationTest.recoveryAndImportFitInAFullTableOfLongNames`. **Cost.** None.
