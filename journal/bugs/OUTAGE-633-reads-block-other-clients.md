# OUTAGE-633: one tenant's reads of events or usage block the others

**Found by** an independent model tester of the clients.

**How it showed.** A burst of 2,000 `ListEvents` delayed another tenant's listing and the operator's writes by 10 s. While a tenant polled the usage of 100 reservations, 70% of another tenant's reads at that switch got `OVERLOADED`.

**Cause.** Each read of events scans them in the background pool, whose one queue also holds the inventory changes and the steps of topology watches. `UsageSampler` had 64 slots per switch, without a share per client.

**Fix.** Replies enter that pool through a [`FairExecutor`](../read-costs.md), with at most two tasks at a time.
A usage request carries a hash of its token to the owner, where a token may hold twice as many slots as remain free. There are now 96, so that one token still gets 64. An owner of release 0.4.0 ignores the hash.

**Tests.** `FairExecutorTest`, `UsageTest.busyTokenLeavesSlotsOfTheIngressToOthers` and `BusyTokenTest`.

**Cost.** A switch gets up to 750 requests for statistics per second instead of 500. Excess reads get `OVERLOADED` after 2 s instead of a late reply.

**Other places.** `GetHistory` has the same fix. The 1,024 permits of view reads had no shares either, and topology watches end without one. There are now 2,048: a connection gets 1,024 as before, and 512 are left to watches, long polls and usage reads. No test exhausts them with two clients.
