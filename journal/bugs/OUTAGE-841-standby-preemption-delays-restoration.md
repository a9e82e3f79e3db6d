# OUTAGE-841: a preemption for a standby path delays the restoration of its primary path

**Found by** an independent model tester of restoration.

**How it showed.** A reservation of priority 0 lost its standby path, and preempted 2,000 reservations for a new one. Their source installed 200 rules a second. Its primary path failed meanwhile, and was restored after 5.5 and 15.7 s in two runs, although a free detour existed. Without protection it took 0.1 s.

**Cause.** Two waits lasted until the hold ended, and each confirmation of a victim restarts the hold's timeout.

- The leader's `RestorationRules.decideChange` deferred every change of a record that is involved in a preemption, also that of a winner whose primary path had failed since.
- `Restorer` allowed one undecided proposal per slot, so the controller that had asked for the preemption proposed no restoration.

**Invariant.** A broken path with a free detour waits for no preemption, except its own restoration's.

**Fix.** The restoration of a winner cancels a hold that has another purpose, with its undecided evictions, and is decided first. The winner's proposal then starts over, as it would under a new leader.
`Restorer` abandons a preemption for a standby path or a move when that record's path fails. These are choices of the leader and the origin, so they need no cluster version.

**Other places.**

| Place | Verdict |
|---|---|
| A resize or edit that waits for victims | The same bug. Its hold is cancelled too, and the write continues after the restoration |
| A victim whose detour or remaining path fails | The same bug. It now takes any candidate off the links that it must leave, and the leader searches for one if there is none |
| A victim that is `DOWN` | It takes such a candidate too, but gets no further search |
| A broken victim that must itself preempt | It still waits, since an id has one hold |
| The age of an undecided preemption counted as commit latency, which kept the origin's priority barrier closed and its adoption off | It no longer counts. No test of its own |

**Failed attempts.** A change of `Restorer` alone restored nothing. A leader that merely defers no required change leaves the outdated hold in place, which keeps evicting and blocks its route.

**Cost.** The victims of a cancelled hold were interrupted in vain. They return, and a new standby path may evict them again.

**Tests.** In `MassPreemptionTest`: `brokenPrimaryIsRestoredWhileThePreemptionForItsStandbyWaits`, `brokenPathIsRestoredWhileThePreemptionForItsResizeWaits` and `victimWhoseDetourFailsIsRestoredDuringTheHold`.
