# WRONG-773: the loss of a drained link took an unlisted bystander down

**Found by** an independent model tester of the fixes of preemption. The fix of OUTAGE-675 introduced it.

**Symptom.** A drain had taken a standby path. `simulate` and an unforced `remove-link` of the empty link listed nobody, and a bystander then stayed `DOWN`.

**Cause.** A missing standby path preempts nothing while its best route crosses a drain, so the loss of that link starts the preemption. `FailureSimulator` visited only records with a path on the lost links.

**Fix.** It also retries each record that already lacks a standby path, if a lower priority is in use. It does so from cluster version 5, like restoration.

**Test.** `PreemptionPlanningTest.lossOfADrainedLinkListsTheVictimOfAnUnprotectedReservation`.

**Cost.** A simulation or removal scans the index of slots once, and searches for each such record, off the state thread. Not measured. A preemption that is due anyway is listed too, so it can refuse an unrelated unforced removal until it has happened.

| Other place | Result |
|---|---|
| Records that are already `DOWN` | Had the bug: WRONG-774 |
| Switch removals and delay loads | Fixed: they use the same simulator |
