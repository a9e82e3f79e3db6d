# OUTAGE-541: the last paths of a restoration take ten seconds

**Seen** in three of three runs of commit ffb99fb0: the standard run with seed 4506, without a rule limit, and with the busiest switch down from second 8 to 19 ([the runs](../figures-0.4.0.md#without-a-rule-limit-seed-4506)).
The p99 of `restore_ms` was 2.3 to 2.8 s, but its maximum was 10.37 to 10.58 s. Commit d1b5bbc had a maximum of 2.5 to 2.9 s. Every path was restored. The number of slow paths was not recorded.

**Cause: unknown.** So narrow a range suggests a timer of about 10 s, in the controller or in the measurement of `bench`. The summary of `benchmarks/standard-run` omits the maximum, so it is not known since when this happens, or whether it does with a rule limit.

**Open.** The debug log of `PathStage` would show the stage in which those paths wait.
