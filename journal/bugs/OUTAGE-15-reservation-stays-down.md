# OUTAGE-15: reservation stays down

**Found by** an independent model tester of earlier bug reports.

**How it showed.** A reservation stayed `DOWN` behind another's detour, or behind a released one whose ingress had failed.

**Cause.** A reservation never returned from its detour. A released one stays booked until its ingress confirms, which a failed switch cannot do; a timeout would overbook.

**Fix of the detour.** A failed retry names the full links that block it. `BlockerScanner` finds their reservations, and each moves if it has a stable path with strictly less delay that leaves such a link.
The total delay falls with each move, so the moves end. General repacking is out of scope.

**Test.** `RestorationProgressTest.detourReturnsToItsShorterPathIfItKeepsAnotherReservationDown`.

**Cost.** A second search per retry that met a full link, and up to 1,024 background searches per second and controller while a reservation is blocked.

**Fix of the failed ingress.** If a `DOWN` or released record stays unconfirmed for 3 s, the owner of each path's first hop deletes that rule, waits for the flow cache, and reports it (`FirstHopStopper`).
The leader then truncates the path to its first link, unless the record has changed. No owner installs the first hop of such a record, so a takeover cannot undo the deletion.
The first link, its label, the binding label and `confirmed: false` remain, since the ingress may still forward.

**Tests.** `UnreachableSwitchTest`, `RestorationProgressTest.releaseWhoseIngressIsDeadFreesTheLinksBehindItsFirstHop`. `DataPlaneInvariants` now permits that one deletion.

**Cost.** A new log operation. The links are free about 5 s after the release.

**Limits.** If the first hop is unreachable too, the whole path stays booked until one of the two returns or the ingress is removed.
