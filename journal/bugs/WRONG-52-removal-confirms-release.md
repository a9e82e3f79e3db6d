# WRONG-52: the removal of a source switch confirms its releases

**Found by** a model, by reading. Only a scripted cluster has shown it.

**How it showed.** A release that waited for its source switch, or was retried, said `confirmed: true` as soon as that switch was removed.
The switch had confirmed nothing, and the next hop deletes its rule only after a grace period, or never if it is unreachable too.

**Cause.** Both replies took the absence of the record as the confirmation. A removal deletes the record too.

**Fix.** The state keeps the sequence numbers of such releases (`AbandonedReleases`), and their replies say `confirmed: false`.
The next removal drops those that the request history has forgotten.

**Rejected.** Answering `false` after any later inventory change needs no state, but lets `confirmed` return to false.
Testing whether the switch is removed now fails once it has been added again.

**Test.** `RemovalScenariosTest.removalOfTheSourceDoesNotConfirm*`.

**Cost.** A snapshot field, and 8 bytes per such release.

**Across the upgrade.** Earlier versions recorded nothing. If their last inventory has a removed switch, every release before that revision whose record is gone counts as abandoned.
Their snapshots and their logs give the same revision. A repetition of such an old release says `false` even if it was confirmed.
`RemovalScenariosTest.removalByAnEarlierVersion*` failed first.

**Failed attempt.** Recording the removals of earlier versions too made a log of 0.1.0 replay to another state than its snapshot, which `LegacyReplayTest` caught.
