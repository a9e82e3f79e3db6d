# SECURITY-618: a revoked token's open long poll returns later changes

**Found by** an independent model tester of the API.

**How it showed.** All controllers had confirmed a revocation. A poll of that token then returned a link failure from 10 s later.

**Cause.** Only streams repeated the check of their token. A long poll is a unary call.

**Fix.** Every read repeats the check each 250 ms while it is open, which also covers reads that wait for memory, for a measurement or for a simulation. Writes do not: a cancelled write could still take effect, so its error would be false, and admission checks its token.
A multiplexed call ends with its stream.

**Failed attempt.** The first version changed only the gRPC interceptor, which the HTTP gateway does not use. The second cancelled HTTP calls with a gRPC status, which reads as `OUTCOME_UNKNOWN`.

**Test.** `TokenTest.revocationEndsAnOpenLongPoll`.

**Cost.** One timer per read that is not multiplexed.
