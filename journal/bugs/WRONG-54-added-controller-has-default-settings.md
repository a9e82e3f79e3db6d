# WRONG-54: `init --add` wrote the default settings

**Found by** an independent model tester of the operator's tools, by reading. In a cluster with a longer `flow_cache_lag_ms`, an added controller could say `INSTALLED` too early.

**Cause.** `ClusterInitializer` took only the cluster id, the members and the use of TLS from the newest `config.json`.

**Fix.** It also copies the flow cache lag, the meter bursts and the write budget. `tolerated_rollbacks` depends on the member count, and its default is the safest value.

**Test.** `ClusterInitializerTest.addedControllerInheritsTheSettingsOfTheNewestOne`.

**Cost.** None. `init` cannot see a file that was edited only on a host, and controllers compare only the [flow cache lag](WRONG-57-shorter-lag-confirms-early.md).
