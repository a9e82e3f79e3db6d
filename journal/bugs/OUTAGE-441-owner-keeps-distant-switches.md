# OUTAGE-441: a controller keeps switches that it reaches too slowly

**Found by** an independent model tester of the degradation for a late feed, which it had expected to make ownership flap.

**Symptom.** Three controllers own 20 switches each. The round trip between one of them and all switches rises to 600 ms, while its peers stay near.
Its switches become stale, and about 80% of the reserves get `STALE_VIEW`, although the other two controllers reach those switches at once. With 100 ms, none does.

| Code | Ownership | `STALE_VIEW` from 25 to 45 s |
|---|---|---|
| Before the degradation for a late feed | Never moves | 78 of 98 |
| With it | Degraded after 5 s, and gets the switches back 15 s later. It was not degraded again in a further 110 s | 81 of 98 |

**Cause.** Inferred, not traced: a slow switch is excluded from its owner's watermark, so the feed is timely while all its switches are stale. Nothing else compares an owner's round trip to a switch with that of the other controllers.

**Fix.** Every controller reports the switches that it reaches too slowly. A standby times its idle echo, and is distant above 240 ms. An owner uses its probes, and is distant after 12 s above 320 ms, by which time the standbys of a switch that is slow itself have noticed that too.
A distant owner's switch moves to a controller that is not distant, [paced like rebalancing](../paced-owner-changes.md), and no rebalancing moves a switch to a distant one.

**Test.** In `SlowHostTest`, `controllerThatBecomesDistantFromItsSwitchesLosesThemUntilItIsNearAgain` and `switchThatIsDistantFromAllControllersKeepsItsOwner`. The script on real processes got 4 of 4 `OK`, in one run.

**Cost.** A standby's idle echo comes every 9 s instead of 10 s. A failover or a drain still ignores the distance, and is corrected 12 s later.

**Failed attempt.** An extra timed echo from the owner broke the tests that count its probes. Moving on the owner's measurement alone was rejected on paper: a slow switch would visit all its controllers.
