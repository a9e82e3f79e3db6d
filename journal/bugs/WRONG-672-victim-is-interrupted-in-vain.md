# WRONG-672: victims were interrupted in vain

**Found by** an independent model tester of admission and restoration.

**Symptom.** Without a free meter, each `edit --protection standby` took a victim down, and was then refused. A victim whose source had `flow_cache_lag_ms` 3000 was preempted again and again. `OVERLOADED`, which promises no effect, followed an eviction.

**Cause.** The test before the eviction was a copy of admission's, and assumed that no path is added. The hold expired after 3 s, just before the confirmation.

**Fix.** The rules that admit the winner preview its whole change first. A hold lasts 6 s after its last gain, so a caller whose victims stay silent gets `OUTCOME_UNKNOWN`. See [one planner](../preemption.md#one-planner-041).

**Tests.** In `PreemptionPlanningTest`: `editWithoutAFreeMeterTouchesNoVictimAndNamesTheMeters`, `reserveWithoutMemoryForItsRecordTouchesNoVictim`, `resizeOnItsOwnPathPreemptsWithoutAFreeMeter`, `restorationOutlastsTheLongestFlowCacheLagOfItsVictim`, `holdLastsWhileItsVictimsConfirmOneAfterAnother`.

**Cost.** A silent victim blocks the bandwidth for 6 s instead of 3 s. `PreemptionTest` expected `OVERLOADED` for it, and now expects `OUTCOME_UNKNOWN`.

| Other place | Result |
|---|---|
| Edits of bounds and exclusions | Fixed: every change has the same preview |
| Memory, labels and egress entries | Were not tested, or only roughly; fixed |
| A resize on its own path without a free meter | Was refused although it needs none; fixed |
| Many victims at one slow switch | Fixed by restarting the timeout |
| A concurrent write takes the winner's last table entry during the hold | Remains; the manual says so |
