# MINOR-32: a peer keeps an earlier heap size (a regression of the second fix of MINOR-23)

**Found by** an independent model tester of that fix, in 3 of 3 runs. A heap rose from 256 to 300 MiB and then to 2 GiB, and one peer refused reserves for "300 MiB on c3".

**Cause.** `MemberHeaps` does not store the version that its constructor raises, so the next process reuses it. The first answer raises it again, but a second, outdated answer still counts, so that peer is not told.

**Fix.** A peer is queried until it has reported exactly the sizes that are known here, and again after each change of them. That also forwards sizes between peers. The constructor stores a raised version.

**Test.** `MemberHeapsTest.everyPeerLearnsEachIncreaseOfAHeap` and `sizeReachesAPeerThatItsMemberCannotReach`. The fake channel no longer lets a replaced process send.

**Cost.** After a restart that changes a size or a version, each pair of members exchanges one report.
