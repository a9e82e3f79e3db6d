# SECURITY-3: a lagging follower executed a revoked token's writes

**Found by** an independent model tester of secured clusters. A follower whose log lagged by 6 s executed 8 of 8 releases of a revoked
token, up to 7 s after the revocation had returned.

**Cause.** A controller counted as current while it heard a leader. That says nothing about how much of the log it has applied.

**Fix.** There are three parts.

1. `TokenLease`: a controller is current for 2.5 s from the start of a linearizable read of the tokens, renewed twice a second. No delay
   extends that. Reads stall under an unmet pinned W, so a committed command without effect serves as the proof then.
2. A token change returns when a majority has stored it, and each other member has confirmed it or 3 s have passed since.
3. A write names its token to the leader, which checks it [when it decides](SECURITY-14-deferred-write-outlives-revocation.md). That stops a write that was admitted
   before the revocation and then delayed. Token changes check their caller against the table on which their compare-and-set applies.

**Rejected, by reasoning.** A periodic barrier alone would make an idle cluster of 48 sync about 100 entries a second. Periodic reports of
a majority's tables would need their own treatment of membership changes and old disks, which reads already have. The check at the leader
alone would leave linearizable reads open to the token.

**Tests.** In `TokenReplicationTest`: `followerThatGetsHeartbeatsButNoEntriesRefusesARevokedToken` and `writesThatWereAdmittedBeforeARevocationHaveNoEffectAfterIt`.

**Cost.** Two reads per second and controller in a secured cluster; 9 bytes per proposal. A controller without a lease is not ready, and a leader
without one refuses writes with `OVERLOADED`.

**Remains.** A membership change that the leader had begun before the revocation still completes.
