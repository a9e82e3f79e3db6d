# OUTAGE-841: a preemption for a standby path delays the restoration of its primary path

**Open. Found by** an independent model tester of restoration.

**How it showed.** A reservation of priority 0 lost its standby path, and preempted 2,000 reservations for a new one. Their source installed 200 rules a second. Its primary path failed meanwhile, and was restored after 5.5 and 15.7 s in two runs, although a free detour existed. Without protection it took 0.1 s.

**Cause.** Two waits last until the hold ends, and each confirmation of a victim restarts the hold's timeout.

- The leader's `RestorationRules.decideChange` defers every change of a record that is involved in a preemption, also that of a winner whose primary path has failed since.
- `Restorer` allows one undecided proposal per slot, so the controller that has asked for the preemption proposes no restoration.

**Attempts.** Each was a one-line experiment against the test below, which looks 6 s after the failure.

| Change | Result |
|---|---|
| `Restorer` does not track a proposal that preempts for a standby path | Still broken |
| The leader defers no required change of an active record | Restored, presumably by a controller that adopts the share |
| Both | Restored |

So a change in `Restorer` alone is no fix. The leader's change was not kept. By reading, it also exempts victims, and lets one id have two holds. It leaves the outdated hold in place, which keeps evicting, and blocks its route for the restoration itself.

**A fix** should end the standby's hold when its winner's primary path fails, with its undecided evictions, successors and deferred tasks, and answer that proposal with `SUPERSEDED`. The origin then proposes the restoration. That needs the fault simulations, for which no time remained.

**Other places.** By reading, the same deferral applies to a reservation whose resize or edit waits for victims. This was not tested.

**Test.** `MassPreemptionTest.brokenPrimaryIsRestoredWhileThePreemptionForItsStandbyWaits` is an expected failure. It also asserts that the path is restored after the victims confirm. `brokenPrimaryWithoutProtectionIsRestoredWithoutVictims` is its control.
