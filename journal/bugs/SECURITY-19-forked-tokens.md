# SECURITY-19: token creations of the losing side of a fork replaced those of the survivors

**Found by** a model developer, while reproducing [SECURITY-18](SECURITY-18-fork-undoes-revocation.md).

**How it showed.** On five real controllers, the surviving side accepted a token that the losing side had created. If the survivors had rotated the operator token,
they were left with none: the fork's table lacked the new one, and the fix of SECURITY-18 removed the old one. That was a lead, and was then shown on real processes.

**Cause.** Tables were ordered by term and revision, which do not order two histories, and any newer table was imported into the log.

**Fix.** Three rules.

1. Each command carries its log's history: the newest committed membership, and the offset of the last `accept-disks`. Versions compare that first, so they agree with
   `ForkResolver`. After a membership change, a command that changes no token stores the new history.
2. Requests that need a quorum use only the log's table. A controller that knows a newer one is not current, and a current one adopts none from a peer.
3. A table is imported only if an `accept-disks` of this log has followed it, and if it has an operator token. Otherwise a command gives the log's tokens a higher version.
   It never gives them a membership that the log lacks, since a losing side could then overtake the survivors before it exits.

**Tests.** In `TokenReplicationTest`: `tokensOfAForkWithoutTheNewestMembershipNeverCount`, `logKeepsItsTokensAgainstAForkOfTheSameMembership`,
`forkFromBeforeARotationLeavesTheNewOperatorToken` and `lostTableOfAHigherTermDoesNotReplaceChangesAfterAcceptDisks`. All failed before. The original script and its variant with a rotation pass on real processes.

**Cost.** About 20 bytes per token command and message, and a few small proposals per controller after a membership change. A lagging controller confirms a change through a peer's report only once its lease has expired.
A change that all logs lose without `accept-disks`, which needs faults beyond the assumptions, is no longer restored.

**Limits.** Without a leader, survivors whose tables have the fork's membership have the same bytes as restored disks, and `accept-disks` must keep the newer table for those.
A cluster that stops for good in the milliseconds between a membership change and the next command is in that case too.

**Failed attempt.** Token messages were dropped until consensus had compared the sender's history. A restarted controller then learned no tokens while only the log's messages were lost, which `TokenReplicationTest` requires. A fork that raises no alarm would also pass that check.

**Rejected.** Setting the membership when its entry is applied needs no command. But replicas that start from different snapshots of 0.2.0 would then have different versions, and an older table could win.

**Regression.** An independent model tester followed the documented return to old directories, after one of them had stored a peer's table of the newer membership. No member became ready, since the log's table could never be newer.
A controller whose log has a quorum now gives such a table the log's membership, and reconciles it like any other (`returnToOldDirectoriesDiscardsTheMembershipOfAStoredTable`).
