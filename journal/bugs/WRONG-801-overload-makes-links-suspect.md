# WRONG-801: overload made healthy links suspect

**Found by** a model's review of 0.4.0, in the logs of a start with 48 controllers.

**Symptom.** Without any fault, up to 22 links were `SUSPECT`, which moves their paths.

**Cause.** Five lost probes counted once the near switch had answered a later request. That says nothing about the far switch, which returns the probe, or about probes that an overloaded switch has discarded.

**Fix.** The verdict waits, for up to 5 s, while the view does not show that the far switch has answered since the last attempt, or while the local feed is late. A short probe is repeated every 500 ms meanwhile.
The limit is needed, since a far switch that has died with its carrier up looks the same. A measurement of the MTU waits likewise.

**Failed attempt.** Waiting only for the far switch, without further probes, left up to 68 suspect links in the next start. Between two overloaded emulators, a full queue can discard frames, so no wait alone brings them back.

**Result.** In the next run, which had much less CPU time for the controllers, none of them logged a suspect link.

**Test.** `SwitchProberTest.lateSwitchesDelayTheVerdictOnLostProbes`.

**Cost.** A link to a dead switch that keeps its carrier is found 8 s after the first lost probe, instead of 3 s. The longest period is 10 s shorter.
