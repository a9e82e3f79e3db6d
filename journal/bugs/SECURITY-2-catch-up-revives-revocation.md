# SECURITY-2: a controller that caught up accepted a revoked token again

**Found by** an independent model tester of secured clusters. A restarted follower confirmed a revocation, and then accepted the token for
about a second, in which it released 5 of 5 reservations.

**Cause.** At its first readiness, `TokenReplica` replaced the table from its peers by the older one of its log, and counted as current at once.

**Fix.** The enforced table never goes back, and the first catch-up needs the [lease](SECURITY-3-lagging-follower-accepts-revoked-token.md) too.
The same replacement discarded revocations after a lossy `accept-disks`. Revisions repeat then, so tables and confirmations are now ordered
by term first, and a controller whose stored table is newer than its log proposes that table. The proposal is a compare-and-set, and has no
effect if the controller only lags. An import now carries the whole table instead of a difference, which could exceed the command limit.

**Tests.** In `TokenReplicationTest`: `acceptedDisksWhoseLogsLackTokenChangesDoNotUndoThem` and `recoveryAndImportFitInAFullTableOfLongNames`.

**Cost.** New fields in token commands and in the stored table. Earlier ones read as term 0.
