# SECURITY-18: the losing side of a fork undid a revocation

**Found by** an independent model tester of the operator's tools, as a lead. On five real controllers, the surviving side accepted a revoked token after one of its members had reached the losing side of LOSS-9.

**Cause.** A controller without a leader adopts a peer's token table if its version is newer, and later imports it into the log. Versions do not order the tables of two histories.

**Fix.** Before a table that is newer than the applied one is used or imported, the applied revocations that its list of recent writes lacks are applied to it. That list has 1,024 entries.

**Test.** `TokenReplicationTest.newerTableOfAForkedHistoryDoesNotUndoARevocation`. The script of SECURITY-19 checks it on real processes.

**Cost.** One comparison of the two lists per newer table.

**Wrong guess.** A cluster that grew from one member did not show it: the old member admits none of the survivors.

**The first fix was incomplete,** as an independent model tester of it showed: after a reboot no table is applied, so the newer one replaced the stored revocation, and the revoked token could run `accept-disks`.
A merge now also keeps the revocations of the table that it replaces. Test: `newerTableOfAForkedHistoryDoesNotUndoAStoredRevocationWithoutALeader`.
A survivor whose own disk lacks the revocation still did not learn it before there was a leader, since its peers' tables then had the version of its own. A tester showed that on real processes.

**Third fix.** [SECURITY-19](SECURITY-19-forked-tokens.md) orders tables by their history, so the survivors' table replaces the fork's whole, after any number of writes. The tester's script passes.
The comparison of recent writes remains only for tables of one membership.
