# OUTAGE-15: reservation stays down

**Found by** an independent model tester of earlier bug reports.

**How it showed.** A reservation stayed `DOWN` behind another's detour, or behind a released one whose ingress had failed.

**Cause.** A reservation never returned from its detour. A released one stays booked until its ingress confirms, which a failed switch cannot do; a timeout would overbook.

**Fix of the detour.** A failed retry names the full links that block it. `BlockerScanner` finds their reservations, and each moves if it has a stable path with strictly less delay that leaves such a link.
The total delay falls with each move, so the moves end. General repacking is out of scope.

**Test.** `RestorationProgressTest.detourReturnsToItsShorterPathIfItKeepsAnotherReservationDown`.

**Cost.** A second search per retry that met a full link, and up to 1,024 background searches per second and controller while a reservation is blocked.

**The failed ingress** is open. `known-issues/run OUTAGE-15` is an expected failure.
