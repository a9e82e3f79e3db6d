# OUTAGE-55: partitions of 48 controllers fail more requests than in 0.2.0

**Found by** a model developer, with `benchmarks/failure-scenario partition` after the storm.

**How it shows.** 7.0% of the requests failed, against 2.3% with 0.2.0 on the same machine, in one run of each build. About 1,050 failed from 8 s to 20 s, after the leader was cut off.
About 2,450 got `OUTCOME_UNKNOWN` or `STALE_VIEW` from 53 s to 56 s, after the 24/24 split. The scenario's expectations hold, and the history passed `check`.

**Cause.** Unknown. The 48 controllers shared 32 cores.

**Fix.** Not reached.

**Test.** None.
