# WRONG-10: replies precede the datapath

**Found by** an independent model tester of real switches. Open vSwitch forwarded by its cached old rules for up to 168 ms after `INSTALLED` or `confirmed: true`.

**Cause.** The ingress owner confirmed at the barrier reply, but Open vSwitch revalidates its flow cache later.

**Evidence of revalidation.** None was found, from knowledge of the protocol and the tester's report; no experiment was made. `FLOW_REMOVED` comes later with a larger
cache, but no such message exists for an added or overwritten rule. A packet-out bypasses the cache. `revalidator/wait` needs the switch's local control socket.

**Fix.** `IngressReporter` delays a confirmation by `flow_cache_lag_ms` if the match's rule, or the table's owner, changed within that time. The default of 400 ms is 1.5 times
the longest measured lag. The report names the revision at the barrier, so later changes cannot starve it. `InFlightWindow` leaves the delay out of its latency target.
The packet tests no longer purge the flow caches.

**Test.** `FlowCacheLagTest`, `InFlightWindowTest`, `UserspaceDatapathTest`, `KernelDatapathTest`.

**Cost.** A waiting reserve, move or release takes 400 ms longer, and bandwidth is free 400 ms later. One sequential client makes 2.4 such writes per second.
The bound is an assumption: a switch whose cache lags longer needs a higher setting.
