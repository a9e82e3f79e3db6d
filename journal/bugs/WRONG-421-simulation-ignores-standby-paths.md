# WRONG-421: the simulation of a failure ignores the loss of standby paths

**Found by** comparing 15 predictions with the failures themselves, on a local cluster with 24 switches and about 75 reservations of all kinds.
The first two cases then repeated on five switches, and were right without protection.

| Case | Predicted | Real |
|---|---|---|
| The only detour is booked by a standby path that the failure breaks too | `DOWN` | Moved |
| A preemption takes only the standby path of a victim | Moved | It stays |
| The standby path fails, and the path in use blocks every new one | Not listed | Moved |

**Cause.** `FailureSimulator` knew only the path in use, and took every victim `DOWN` before it searched for it.

**Fix.** It retires the failed standby paths, runs promotions first, leaves a victim the path that the winner does not need, and ends with the searches for new standby paths.
It lists a reservation only if its path in use changes.

Eight of those scenarios were repeated. Two kinds of difference remain: paths that returned to better routes meanwhile, and a service between two ports of the failed switch.
That is listed as down, since it loses its traffic, but stays `INSTALLED` with the fault `SWITCH_UNREACHABLE`.

**Tests.** In `FailureImpactTest`: `failedStandbyPathFreesItsOtherLinks`, `victimThatLosesOnlyItsStandbyPathStays` and `pathThatBlocksEveryNewStandbyPathMoves`.
Both occurrences of the third case on the cluster are now predicted.
