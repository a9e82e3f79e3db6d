# MINOR-500: a learned limit outlasts the full table

**Symptom.** In seed 910007 of the controller simulation on ffb99fb0, the table of `s3` was full for 0.2 s, and the cluster learned a limit of 19 rules. 15 s later it still refused a feasible reserve with `NO_CAPACITY`,
and `ExactAdmission` failed. The message named the learned limit. This was not reproduced on real processes.

**Cause.** A build that prints each `CapacityProbe` showed two causes, of which neither suffices.

| Time | Event |
|---|---|
| 8.8 s | The switch holds 11 rules, so the probe has 9. It starts during a partition, and its commands wait |
| 9.8 s | A pending deletion precedes them. The switch accepts all 9 and holds 19, which does not exceed the limit |
| | `TableLimit` pauses for 20 times the probe's duration of 1,077 ms, nearly all of it the wait |
| 31.5 s | The next probe withdraws the limit. With 20 s more before `ExactAdmission`, the seed passes |

The pause is at most 60 s, and the next probe can be inconclusive too.

**Fix.** A probe that the switch accepts in full adds entries until it exceeds the limit or is refused, up to 16,384 in all. And the pause counts at most 10 ms of the probe's duration per entry, so a wait does not prolong it.

**Cost.** A switch that needs more than 10 ms per addition spends more than a twentieth of its time on probes.

**Tests.** `TableLimitTest.probeThatDeletionsPrecedeContinuesUntilItExceedsTheLimit` and `refusedProbeThatWaitedForTheSwitchDoesNotDelayTheNextOne`. The seed was not run again.
