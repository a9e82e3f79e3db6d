# OUTAGE-37: behind a proxy, the Java client stayed on a partitioned controller

**Found by** an independent model tester of the fix of OUTAGE-24. No reserve succeeded in 40 s, while a new connection through the proxy worked.

**Cause.** Only an unanswered probe replaced the connection; "not ready" did not.

**Fix.** The client also replaces it after every eight such answers in a row. Doing so at the first would make all clients reconnect at each election.

**Test.** `ClientProgressTest.clientBehindAProxyLeavesAControllerThatStaysUnready`.

**Cost.** One handshake per 2 s for each client and unready controller.
