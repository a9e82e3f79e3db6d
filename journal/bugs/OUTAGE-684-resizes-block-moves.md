# OUTAGE-684: frequent resizes block a drain, and the search for a standby path

**Found by** two independent model testers, of the clients' record and of restoration. At 25 resizes per second a reservation stayed on a drained link, and another stayed unprotected.

**Cause.** Both waited until the record's last revision was confirmed. Meter pacing keeps that of a frequently resized record unconfirmed.

**Fix.** They wait only for the confirmation of the current paths (`arePathsConfirmed`). The leader already accepted a move of a record that was resized after the search.

**That was not enough.** With a switch 60 ms away and a resize every 40 ms, the meter never had the newest rate, so the *new* path was never confirmed either, and the old one stayed booked on the drain.
While a path is unconfirmed, the ingress now confirms the revision of its last meter command, if the paths have not changed since.
A retired standby path also ended only with a confirmation of the newest revision. The leader now logs an older one as that, if it has since decided only resizes.

**Other places.** Exclusions, returns and the replacement of a standby path share the condition of drains. `PathConverter` and the candidates of `FailureScanner` had copies, which are fixed too.

**Test.** `PendingMoveTest.resizesDelayNeitherADrainNorTheNextStandbyPath`. **Cost.** None.
