# MINOR-676: refusals and `simulate` contradicted admission

**Found by** an independent model tester of admission and restoration.

**Symptom.** A refusal stated `max_bandwidth_mbps` 100, and 1,000 were admitted. An edit without a free meter always got "fits now". `simulate` predicted `DOWN` where restoration moved another path away.

**Cause.** The figures ignored preemption, and had their own idea of when an edit adds a path. The simulator lacked the moves off blocking links.

**Fix.** The figures use the link test of preemption, and `Resize` alone says whether a path is added. The simulator makes those moves with the policy of the real ones. See [one planner](../preemption.md#one-planner-041).

**Tests.** In `PreemptionPlanningTest`: `refusalStatesTheHighestBandwidthWithPreemption`, `editWithoutAFreeMeterTouchesNoVictimAndNamesTheMeters`, `dryRunIsRefusedIfTheVictimCannotConfirm`, `simulationMovesAPathOffABlockingLink`, `simulationCountsOnNoVictimThatCannotConfirm`.

**Cost.** A simulation searches once more for each reservation on a link that keeps another one down.

| Other place | Result |
|---|---|
| A dry run whose victims cannot confirm | Succeeded; it now selects victims like the request |
| `simulate` with victims or releases at unreachable sources | Counted them as free; fixed |
| The wait for unconfirmed releases | Had its own requirement, without the standby path; fixed |
| The figure beside more than 1,024 victims | Exact, since that [limit is gone](../mass-preemption.md#no-limit-of-victims) |
| The figure beside victims that cannot confirm | Fixed later; see below |

## Victims that cannot confirm

The figure came from the bookings, which do not show that a victim cannot confirm. Beside such a victim of 40 Mbit/s, a refusal stated 100 although only 60 were admitted.
I first assumed that an exact figure needs the records of all unresponsive switches, which only the state thread may read. It needs only those of the links on which the widest path counts on victims.

**Fix.** If any switch is unresponsive, the analysis returns those links to the state thread, which sums their `UnconfirmableBookings`. It then repeats, until its widest path has no unread link.

**Tests.** `refusalOmitsTheBandwidthOfAVictimThatCannotConfirm`, `refusalStatesAnotherRouteIfTheWidestHasBookingsThatCannotConfirm`.

**Cost,** not timed. A figure that counts on victims tests every switch, off the state thread. Beside an unresponsive one, the state thread visits the records of those links once per refusal. For real writes, that is part of the figures' tenth of a thread.
