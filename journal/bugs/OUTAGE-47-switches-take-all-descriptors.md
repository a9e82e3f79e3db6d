# OUTAGE-47: switch connections took all file descriptors

**Found by** a benchmark, in which `local up` with 8 controllers and 30,000 switches failed in 5 of 6 runs.

**How it showed.** With `ulimit -n 1400` and 1,500 switches, a controller reset every API connection, `/readyz` included. Its log only warned of evictions.

**Cause.** Connections of inventory switches are never evicted, and could fill the limit of all ports. Each new API or peer connection was then the only one left to evict.

**Fix.** OpenFlow connections have a limit that leaves 512 connections, or a quarter of a small total, to the other ports. While switches are refused at that limit, and for 15 s afterwards,
the controller is not ready, and names the limit and the remedy in its log and its status. It keeps answering calls, and keeps its connected switches.
Devices outside the inventory cannot cause this unless inventory switches hold seven eighths of the limit.

**Regression.** An independent model tester of this fix found that the Java client suspended all such controllers, and so stopped failing over. The status now has `serving`, which the client follows.

**Test.** `DescriptorLimitTest`, and `ClientProgressTest.controllerThatServesWithoutBeingReadyReturnsToUse`. The small case above, which reset 5 of 5 requests, now answers each with the problem or 503. The case with 30,000 switches was not repeated; it needs a higher limit.

**Cost.** A controller holds up to 512 fewer switches under a given limit. A load balancer, or a Java client of 0.2.0, avoids one that is out of descriptors, even if all are.
