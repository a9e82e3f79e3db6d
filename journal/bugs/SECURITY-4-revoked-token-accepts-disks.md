# SECURITY-4: members obeyed a revoked token's accept-disks through a removed controller

**Found by** an independent model tester of secured clusters. With one restored disk, an acknowledged reservation was lost.

**Cause.** `accept-disks` and `drain` were authorized by the last table that the controller knew, however old, and a controller that had caught
up once never asked its peers again. A member that was cut off during the revocation had the same hole as a removed one.

**Fix.** `drain` needs the [lease](SECURITY-3-lagging-follower-accepts-revoked-token.md). `accept-disks` needs it, or the tables of a majority in answer to
queries of the last 2.5 s. That majority comes from the membership record if the log is older. A change returns only once a majority has
stored it, so the two majorities intersect. That members ignore non-members is part of SECURITY-9.

**Tests.** `AuthorizationTest.isolatedControllerRefusesUnknownTokensAndAllChangesWithNoQuorum` and `TokenReplicationTest.controllerThatWasIsolatedLearnsARevocationWithoutALeader`.

**Cost.** A secured controller that is cut off cannot be drained, nor its drain be cancelled. Without a lease it queries each peer twice a second.
