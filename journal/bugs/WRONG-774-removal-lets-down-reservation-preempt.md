# WRONG-774: a removal let a `DOWN` reservation preempt an unlisted bystander

**Found by** an independent model tester of the fixes of preemption. Release 0.4.0 has it too.

**Symptom.** A removal ended a standby path, whose bandwidth had kept another reservation `DOWN`. That one returned and took a bystander down, which neither the removal, its dry run nor `simulate` had listed.

**Cause.** `FailureSimulator` retried only the records that the simulated change broke. Restoration retries all that are `DOWN`.

**Fix.** It also retries each record that was `DOWN` before, if a lower priority is in use. Like restoration, it does so after the newly broken ones. The result has their victims, but not the records themselves.

**Test.** `PreemptionPlanningTest.lossOfALinkListsTheVictimOfADownReservation`.

**Cost.** As for [WRONG-773](WRONG-773-drained-link-takes-bystander-down.md). Many such records make every simulation and removal slower.

| Other place | Result |
|---|---|
| In one random test, a forced removal listed a reservation as moved that stayed `DOWN`, while others returned | The same cause is likely. Not reproduced |
| `DOWN` records of the lowest priority in use | Not simulated: they have no victims |
