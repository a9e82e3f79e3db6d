# WRONG-57: an owner with a shorter flow cache lag confirmed early

**Found by** a model developer, from a lead of WRONG-54. With `flow_cache_lag_ms` 2000 on two controllers and the default on the third, the third's switches were `INSTALLED` after 0.45 s, also in replies of the others. `status` listed no problem.

**Cause.** The lag is a property of the switches, but each ingress owner used only its own setting.

**Fix.** The peer handshake carries the setting, and `ClusterFlowCacheLag` supplies the longest one of any member. A member that is down keeps its last value. Refusing a peer with another value would prevent a rolling change.

**Test.** `FlowCacheLagClusterTest` fails without the fix. On Open vSwitch, all switches took 2 s until the last controller was lowered, and 0.4 s afterwards.

**Cost.** A field in the handshake. A lower value takes effect only after the last restart.

**Limit.** The values are not stored, so a controller does not know that of a member that has been unreachable since its own start.
