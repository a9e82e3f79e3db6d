# WRONG-830: the detour of a preemption victim ignores lost traffic

**Found by** an independent model reviewer, in the simulator. The bound on lost traffic, and so this gap in it, was in no release.

**How it showed.** After a break in the history, an unconnected source could still fill the link from x to b. A preemption moved its victim onto that link, although another route was free. A restoration took the free one.

**Cause.** `PreemptionPlanner.findDetour` did not consult `LostTrafficTracker` ([traffic of a lost history](../lost-traffic.md)).

**Fix.** If lost traffic blocks the best detour, a second search avoids it. If that search exhausts the preemption's search budget, the victim is marked down, and restoration routes it.

**Test.** `LostTrafficTest.victimPrefersADetourWithoutLostTraffic`, which failed before the fix.

**Cost.** One more search per victim whose detour meets lost traffic. A cluster without a break pays one comparison per victim.

**Other places.** A victim without another route still takes the link, as a restoration does. That is part of [WRONG-750](WRONG-750-restore-overbooks-link.md), with the expected failure `victimWithoutAnotherDetourIsMovedBesideLostTraffic`.
`simulate` books nothing, and ignores lost traffic for victims and restorations alike.
