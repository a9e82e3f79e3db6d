# OUTAGE-541: the last paths of a restoration take ten seconds

**Seen** in three of three runs of commit ffb99fb0: the standard run with seed 4506, without a rule limit, and with the busiest switch down from second 8 to 19 ([the runs](../figures-0.4.0.md#without-a-rule-limit-seed-4506)).
The p99 of `restore_ms` was 2.3 to 2.8 s, but its maximum was 10.37 to 10.58 s. Commit d1b5bbc had a maximum of 2.5 to 2.9 s. A model's review of the code suspected the measurement.

**Cause: `bench`, not the controllers.** A trace shows when the *newest* rule of a path was written. `TracePacer` deferred the traces of a large failure for up to 5 s and spread them over 40 polls, so the last trace came after 9 to 10 s.
A reservation that was resized or moved again before its trace got that time. Samples after the repair were discarded, which kept the maximum just below it.

**Experiment.** Both versions of `bench` observed the same failure of one cluster of 77f92c15, the new one as a second shard that only read. 3 controllers on 3 cores, 600 switches, 40,000 reservations, and a repair after 11 s. Times are p50 / p99 / maximum in ms.

| Load of the first `bench` | Paths | Old `bench` | New `bench` |
|---|---|---|---|
| 72 resizes a second | 10,200 | 2,421 / 6,119 / **10,674** | 2,411 / 5,190 / **6,128** |
| Only reads, in the cluster's first failure | 10,600 | 3,519 / 9,298 / 10,822 | 3,496 / 7,176 / 10,928, the repair, for 63 censored paths |

So the old p99 was too high as well. In the second row no client wrote, so the later writes were the controllers' own moves. Its 63 paths were not examined; that small network is nearly full.
My first experiment ran the two versions one after the other, and showed nothing, since each failure hit another switch.

**Fix.** The pacer is deleted: each new ingress rule is traced at the next poll, so a later write can overstate a sample by one poll at most.
The ingress events alone cannot replace the trace, since they do not show whether the new path works.

**Other places**, all fixed:

- A path that was broken at the repair or at the end of the run had no sample, so a run that restored 2% of its paths could report a small p99. It now counts with that time, and `censored_count` says how many did. Paths whose endpoint failed stay out.
- A path that a storm had moved off the switch before it failed counted as "repaired first", or as restored by its next move. It is now `moved_earlier_count`. This confirms the guess in the [first table](../where-the-time-goes.md#what-else-the-run-showed).
- The moves off flapping links were not reported. `flap_reroute_ms` times 1,000 of them, with 1,000 traces a second at most.

**Still not measured:** a path that moved *onto* the switch since its last reply. Finding those would take a trace of every move of a storm.

**Test.** `RestorationTrackerTest`. `BenchClusterTest` now expects a censored sample for its reservation that fits no detour.

**Cost.** The traces run during the restoration again, one for each path, on the threads of the emulated switches. Their thread in `bench` used 0.1 cores in a national restoration. The cost to the emulators was not measured by itself.

## Comparing builds

Restoration figures of the two versions of `bench` are not comparable: the old one overstated the tail, omitted the unrestored paths, and put less load on a restoration.
So `standard-run` and `scale-run` take the cluster from the working directory, and `bench` from their own checkout. To time an earlier release, run the new script in that release's directory.
Each cluster keeps its own emulator. The new `bench` ran a failure, a storm and a partition against 77f92c15.
