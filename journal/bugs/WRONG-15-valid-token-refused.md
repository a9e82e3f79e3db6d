# WRONG-15: a cut-off controller answered UNAUTHENTICATED to a valid token

**Found by** an independent model tester of the clients: 20 of 60 calls with a token that was created during a partition failed without a retry.

**Cause.** A miss in an old table was reported as definite.

**Fix.** A miss is `NO_QUORUM` unless the controller has a [lease](SECURITY-3-lagging-follower-accepts-revoked-token.md) or recent tables of a majority.
That alone would leave the first seconds of a partition, so a creation now waits for unconfirmed members as a revocation does.
`token recover` cannot collect confirmations, so it always waits out the leases (`TokenRecoveryTest`).

**Tests.** `AuthorizationTest.isolatedControllerRefusesUnknownTokensAndAllChangesWithNoQuorum` and `TokenReplicationTest.isolatedControllerDoesNotClaimAllChangesAfterTheReplyToACreation`.

**Cost.** A creation takes 3 s while a member is down.
