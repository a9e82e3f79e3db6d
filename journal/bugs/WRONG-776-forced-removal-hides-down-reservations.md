# WRONG-776: a forced removal reported as moved the reservations that it took DOWN

**Found by** an independent model tester of the drain fixes. It is a regression of the unreleased fix of WRONG-673.
A source with `max_meters` 64 had 41 paths on a link, one of them without a detour. The forced removal and its dry run listed 1 as `DOWN`, but 18 went `DOWN`, and 17 of those lost packets for about 0.5 s.

**Cause.** `DetourPlanner` discarded the rounds of a forced change unless all records fitted. It then reported the state after the simulated restoration, in which a record that had been `DOWN` and returned counted as moved.

**Fix.** A forced change and a dry run use the rounds even if some records have no detour. `FailureSimulator` records every slot that is `DOWN` at some time, and the reply lists those as `DOWN`.
A record without a detour counts as moved only if its first restoration preempts and its source lacks no meter, since it then stays active.
The list errs towards `DOWN`: if a confirmation arrives before restoration searches, a listed record moves without going `DOWN`.

**Other places.** Switch removals and delay loads have the same planner. A victim that goes `DOWN` and is restored is now listed as `DOWN` too, so its removal needs `force` (no test).
A failure simulation is unchanged: it predicts the final state.

**Tests.** In `RefusedRemovalTest`: `forcedRemovalMovesTheOtherReservationsInRounds` and `forcedRemovalListsTheReservationsThatAreDownUntilAMeterIsFree`.

**Cost.** A forced change waits for its rounds, and 5 s for one that is not confirmed. Planning copies the state once more per round (not timed).
