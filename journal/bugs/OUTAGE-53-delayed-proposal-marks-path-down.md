# OUTAGE-53: a delayed proposal marks a repaired path DOWN

**Found by** a model, by reading. Only a scripted cluster has shown it.

**How it showed.** A proposal reached the leader 10 s after its link was repaired, and made the reservation `DOWN`.
The state was true, since the ingress then drops the traffic until the next restoration, but the outage was needless.

**Cause.** The leader checked that the path and the inventory were unchanged, but not the link states, which are not in the log.

**Fix.** The leader refuses to mark a valid path down while its own view freshly shows all its links as up. The origin then checks its view again.
A teardown for a full table does not depend on link states, and is exempt (MINOR-17).

**No fix is possible for the rest.** Take two runs that differ only in that the link returns after the last report that reaches the leader before its decision.
The leader decides alike in both. In the one where the link stays down it must log `DOWN`, or else a broken path would stay `INSTALLED`.
A withdrawal by the origin is one more such report, and can be late too. A leader that refused proposals while its view is stale would trade this outage for that wrong state, for as long as the view is stale.

**Test.** `RestorationProgressTest.delayedProposalMarksAPathDownUnlessItsLinkIsRepaired`. `delayedProposalMarksARepairedPathDownIfTheViewIsStale` asserts the open case.

**Cost.** If the leader learns of a failure after the origin, the origin repeats its proposal until the report arrives or the leader's view is stale.
