# OUTAGE-31: a secured cluster of two could not recover from one empty disk

**Found by** an independent model tester of the fixes of LOSS-1 and SECURITY-4. Both controllers answered `accept-disks` with `NO_QUORUM`.

**Cause.** A regression from those two fixes. The first makes `accept-disks` necessary here, and the second demanded the tokens of a majority for it.

**Fix.** The tables of half of the members intersect the majority that stored a revocation, so they suffice if a majority answers. With an odd number of members nothing changes.

**Test.** `TokenReplicationTest.clusterOfTwoRecoversFromAnEmptyDiskWithItsRevocations`.

**Cost.** None.

**Failed attempt.** The first version of the test left c1 running, and passed without the fix: a running leader confirms the empty member. Both now lose power.
