# WRONG-673: a forced removal took an unlisted bystander down

**Found by** an independent model tester of admission and restoration.

**Symptom.** `remove-link --force` and its dry run named one reservation as `DOWN`. That one moved, and a bystander stayed `DOWN`.

**Cause.** The removal planned only detours with free bandwidth. Restoration then preempted for the rest.

**Fix.** After the detours, the origin runs the failure simulator on its copy, and corrects the reply by the result. Detours are planned by priority. A removal whose new standby paths would take a victim down needs `force`. See [one planner](../preemption.md#one-planner-041).

**Tests.** In `PreemptionPlanningTest`: `forcedRemovalAndItsDryRunListTheVictimOfTheRestoration`, `removalGivesTheOnlyDetourToTheHigherPriority`, `removalNeedsForceIfTheNewStandbyPathTakesAVictimDown`.

**Cost.** That simulation runs only if a reservation lacks a detour, or a protected one on the link may preempt. The victims are a prediction: restoration preempts them after the reply.

| Other place | Result |
|---|---|
| Switch removals and delay loads | Fixed: they have the same planner |
| Detours in the order of slots | A low priority took the only detour, and was then preempted; fixed |
| An unforced dry run whose victims all move | It keeps listing the reservations without a detour as `DOWN`, since those refuse the removal |
