# WRONG-60: on an idle log, `drain` said "can be stopped" beside a hung disk (rest of WRONG-16)

**Found by** an independent model tester of the operator's tools.

**How it showed.** Three members had no writes, and one follower's syncs had hung for 8 s. `drain` of the other follower succeeded, and after its stop a reserve got `OUTCOME_UNKNOWN`, in 3 of 3 runs.
In the simulator, `remove-controller` was not refused either, and ended with `OUTCOME_UNKNOWN`.

**Cause.** A member counted unless the leader listed it as stalled, which needs an entry and then 1 s.

**Fix.** A member now counts only with evidence. The drain announcement carries a probe, which a confirmed member answers once it has stored an entry that it appended afterwards (`DiskProbe`).
Each member proposes its own empty command if the log is idle, since the sender's could arrive before the probe. The wait ends once all have answered or are known not to work, or after 3 s.

**Tests.** `LifecycleTest.*WhileTheLogIsIdle*`; the refusals of the drain and of the removal fail without the fix. The original script now gets a refusal.
No test shows that an unconfirmed member does not answer.

**Cost.** A drain or removal waits for a few polls of 100 ms, and adds empty entries to an idle log. If there is still no leader after 3 s, it gets `NO_QUORUM`. `DrainAnnouncement` has two more fields.

**Regressions.** An independent model tester of this fix found two, and both are fixed. Under an unmet ownership pin, the empty command made class-wide reads fail; it now delays no read (`KeyIndexTest.emptyCommandDelaysNoRead`). New owner watches wait for any entry, so a drain now also runs its checks before the probe; only the tester's script checks that.
A leader that lost its peers during the probe refused a valid removal with `INVALID_ARGUMENT`; that refusal now needs a linearizable read too (`LifecycleTest.leaderThatIsCutOffDuringTheProbeOfARemovalAnswersNoQuorum`).
