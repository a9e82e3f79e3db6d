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

**Cost.** A snapshot field, and 8 bytes per such release. Removals that an earlier version logged record nothing, so a retry that spans the upgrade can still say `true`.

**Failed attempt.** Recording those too made a log of 0.1.0 replay to another state than its snapshot, which `LegacyReplayTest` caught.
