# OUTAGE-9: resizes keep a reservation on a dead link

**Found.** Independent model testers of admission, histories and switches resized a reservation continuously while its link failed.

**Cause.** A restoration needed an unchanged revision, and the ingress moved its rule only at the newest rate.

**Fix.** A restoration needs only an unchanged path, and is validated against the current inventory. The rule moves at any prepared rate
within the booking.

**Tests.** `RepeatedResizeTest` fails without the fix. `InstallationTest.trafficMovesWhileResizesOvertakeEveryMeterCommand` covers the
ingress.

**Cost.** The leader validates each path.

**Options and limits.** Such a reservation can stay `COMMITTED` until the resizes pause, which is WRONG-9.
