# WRONG-731: reservations stay INSTALLED on a dead link, beside a free detour

**Found by** an independent model tester of the core. The shortest detour had a small MTU, so each path across it needed an egress rule of its own, and the destination's table filled up.

**Cause.** Only the leader knew of that rule. It refused the origin's candidate, and the origin proposed it again for ever.

**Fix.** While an egress is full, searches skip the links whose MTU prevents segments (`DemandLinks.createEgressShortageTest`).
And whatever the leader's reason is, a broken path whose candidates it has refused for 1.5 s is marked `DOWN`, so it cannot settle on a dead link.

**Other places.** `DOWN` reservations, removals, drains, new standby paths, and resizes and reroutes of one path use the same test.
A lack of labels or memory, and a transit table without room for segments, now end in `DOWN`, but the search still cannot steer around them. A request for a new pair does not use the test.

**Test.** `FullEgressTest`, and `RestorationProgressTest.brokenPathThatTheLeaderKeepsRefusingBecomesDown`.

**Cost.** One or two table lookups per search, if any switch has a limit.
