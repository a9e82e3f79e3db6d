# OUTAGE-24: clients stay on silent controllers

**Found by** an independent model tester of the clients.

**How it shows.** The CLI, partial watches, default gRPC channels and Java behind a proxy stay on silent or partitioned controllers.

**Cause,** as reported; no patch has confirmed it. A new client detects each silent controller separately, in about 2 s each. The heartbeats of a partial watch suppress `Endpoint.checkHealth`. The Python example has no keepalive, and the Java client does not reconnect after a failed probe.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-24` is an expected failure. It covers one case.
