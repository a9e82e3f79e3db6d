# WRONG-61: a class-wide ownership read misses the removal of a switch

**Found by** an independent model tester of the core.

**How it showed.** With the default quorums, a follower lost its connection to the leader, and the removal of a switch was acknowledged.
A new owner watch on that follower still listed the switch. If the switch had replaced another, the follower also returned its owner for all 3 s of the partition.

**Cause.** Both read `ALL_KEYS` of the ownership class. `KeyIndex` answered that with the newest ownership command, whereas its answer for one key also covers inventory changes, which are commands of the reservation class.

**Fix.** The answer for `ALL_KEYS` covers them too.

**Test.** `KeyIndexTest.classWideOwnershipReadCoversInventoryChangesAndLaterAssignments`.

**Cost.** Class-wide ownership reads also wait until the ownership write quorum has the last inventory change, or the last block with too many keys to list.
Under an unmet ownership pin they fail after such an entry, as they did after any assignment. They serve owner watches, fencing, `GetFence` and the view's check of epochs.
