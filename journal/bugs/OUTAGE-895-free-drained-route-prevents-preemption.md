# OUTAGE-895: a free drained route kept a standby path from preempting

**Found by** an independent model tester of the limits. A link failure took the standby path of priority 0. Priority 7 filled the only usable route, and a drained route was empty. Priority 0 stayed unprotected for as long as the drain lasted.

**Cause.** Two promises meet here: a missing standby path preempts, and a drain preempts nothing. Restoration could not tell why a standby path was missing, so it waited whenever the end of a drain would spare a priority.

| Option | Result |
|---|---|
| Always search outside the drains | Rejected. `drain` would then take working reservations down, without a warning or `--force` |
| Guess from the links that are down | Rejected. A drain during any lasting failure would do the same |
| A flag in the record | Exact, but changes the formats of records and snapshots. Not built |
| **Each replica remembers the cause** | Chosen |

**Fix.** When a record becomes unprotected, `ReservationIndex` notes whether one of its paths crossed a drain. Only such a record waits; the others search outside the drains. `simulate` and removals use a copy of the index, and so agree.
The note guides only the leader's choice, so it needs no cluster version.

**What remains** is MINOR-895, whose expected failure is `standbyPathAwaitsAnUnrelatedDrainAfterASnapshot`. Snapshots omit the note. A controller that has loaded one assumes a drain for the records that were unprotected then, so those wait as before if it is their origin or the leader.
A record that a drain has left unprotected also waits for the drains that follow it.

**Tests.** In `PreemptionPlanningTest`: `standbyPathThatAFailureHasTakenPreemptsBesideAFreeDrainedRoute`, `drainOfEitherPathPreemptsNothingAlsoAfterASnapshot`.

The tester's script passes on real processes.

**Cost.** One bit per record. While drains exist, a record that loses its standby path is decoded once, and a failed search whose best pair crosses a drain is followed by one more.
