# OUTAGE-653: a restore resets `handoff_table`

**Found by** an independent model tester of the operator's tools. With `handoff_table` 200, a restored cluster handed off to table 100, and 0 of 50 packets of another writer arrived.

**Cause.** A backup held no settings, and `init` wrote the defaults.

**Fix.** A backup has the settings of the controller that exported it, and `init --restore` writes them into each `config.json`. `SharedSettings` names them once, also for `init --add`.
They are a field of the snapshot's header, which 0.4.0 ignores. A field of the file would have needed version 5, so backups before `finalize-upgrade` would have lacked them.

**Other places.** `meter_burst_ms`, `meter_min_burst_kbit`, `flow_cache_lag_ms` and `write_budget_ms` are kept too. `tolerated_rollbacks` is not: it depends on the size, and its default is the safest value.

**What remains.** A backup of an earlier release has no settings, which `init` says. A new owner cannot adopt the table of the switch's handoff rule instead, since changing `handoff_table` is meant to move that rule.

**Test.** `ClusterInitializerTest.restoredControllersHaveTheSettingsOfTheBackup`. **Cost.** About 20 bytes per backup.
