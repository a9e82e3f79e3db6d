# OUTAGE-742: a simulation of over 6 s fails in the CLI and the Java client

**Found by** an independent model tester of the clients.

**How it showed.** `simulate --timeout 60` ended with `NO_QUORUM` on a healthy cluster, whose HTTP API answered in 11 to 16 s.

**Cause.** The client cancels a read that has received nothing for 6 s, and starts it elsewhere. A simulation has no such bound.

**Fix.** A simulation may use the whole timeout of its call. The probes still move it off a silent controller, except behind an HTTP/2 balancer.

**Other places.** Discoveries, inventory changes and the move of foreign rules are writes for the client, which already get the whole timeout.

**Test.** `ClientFailoverTest.simulationMayOutlastTheTimeoutOfAnAttempt`.
