# SECURITY-610: released traffic kept flowing on Open vSwitch 3.1

**Found by** an independent model tester of the data plane.

**How it showed.** After `confirmed: true`, a stream kept flowing, and the next reservation of the match delivered it to the previous customer. A move lost it instead. No matches overlapped.

**Cause.** The defect of [WRONG-55](WRONG-55-overlapping-cached-flows.md). Cached flows overlap whenever their masks differ: after an unrelated rule came and went, or between frames with one and with two tags. Refusing nested prefixes covered only one such case.

**Fix (cluster version 5).** On the affected versions of the userspace datapath, the owner makes the switch delete all cached flows behind each change, and confirms only after that. [flow-cache-purge.md](../flow-cache-purge.md) has the options, among them a constant mask, and the measurements.

**Other places.** The temporary rule of `discover` changes masks too, and is followed by a purge like any static rule. Gates have a form of their own. Nested prefixes stay refused below 3.5, since nobody has tested them with purges.

**Test.** `IsolationContract.releaseStopsTheTrafficOfOverlappingCachedFlows` on both datapaths, and `FlowCachePurgeTest`.

**Cost.** One entry and two commands per change. Every active flow of the switch needs an upcall after each change, which loses packets on a busy switch: 280 to 940 per purge with 1,000 flows at 10,000 packets per second.
