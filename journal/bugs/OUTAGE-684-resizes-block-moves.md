# OUTAGE-684: frequent resizes block a drain, and the search for a standby path

**Found by** two independent model testers, of the clients' record and of restoration. At 25 resizes per second a reservation stayed on a drained link, and another stayed unprotected.

**Cause.** Both waited until the record's last revision was confirmed. Meter pacing keeps that of a frequently resized record unconfirmed.

**Fix.** They wait only for the confirmation of the current paths (`arePathsConfirmed`). The leader already accepted a move of a record that was resized after the search.

**Other places.** Exclusions, returns and the replacement of a standby path share the condition of drains. `PathConverter` and the candidates of `FailureScanner` had copies, which are fixed too.

**Test.** `PendingMoveTest.resizesDelayNeitherADrainNorTheNextStandbyPath`. **Cost.** None.
