# WRONG-49: an owner read finds a switch that earlier replies showed as removed

**Found by** an independent model tester of request histories.

**How it showed.** The ownership class had R = 1, and a follower was cut off for 0.3 s. A repeated removal got `NOT_FOUND`, and the inventory listed the switch as removed. That follower then still returned its owner.

**Cause.** Only the reply to the removal itself waited for the write quorum of the ownership class.

**Fix.** So does every reply to an inventory write, every read of the inventory or the links, and the refusal of a reserve's endpoints, for the last switch removal that the controller has applied since it became ready.

**Regression, fixed.** The first version waited for the last inventory change of any kind, also after a restart. An independent model tester of the fix showed that an unmet ownership pin then blocked those reads and backups.

**What remains,** by reading. A controller that replays the removal during its boot does not wait for it.

**Rejected.** A reservation read in every owner read, which would make a small R of the ownership class useless.

**Test.** `WriteScenariosTest.repliesThatRevealARemovalWaitForTheOwnershipQuorum`.

**Cost.** After a switch removal, those replies and backups wait for the larger of the two write quorums.
