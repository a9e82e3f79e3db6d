# OUTAGE-61: behind a proxy, the Java client stayed on a controller that restarted in a partition (rest of OUTAGE-37)

**Found by** an independent model tester of the clients.

**How it showed.** With TLS and haproxy in TCP mode, two calls of 15 s each got `NO_QUORUM` while a majority worked, in 2 of 2 runs.

**Cause.** A controller that has not verified its tokens refuses the status probe with `NO_QUORUM`. Only a status that said "not ready" counted towards a new connection.

**Fix.** `Endpoint` treats that refusal as "not ready". Other refusals keep the connection: a revoked token is refused everywhere, and a handshake would add to an overload.

**Test.** `ClientProgressTest.clientBehindAProxyLeavesAControllerThatRefusesItsProbes` fails without the fix. In the original script, both calls were `INSTALLED`.

**Cost.** One handshake per 2 s for each client and such controller.
