# OUTAGE-15: reservation stays down

**Found by** an independent model tester of earlier bug reports.

**How it shows.** A reservation stays `DOWN` behind another's detour, or behind a released one whose ingress has failed.

**Cause,** as reported; no patch has confirmed it. A reservation never returns from its detour. A released one stays booked until its ingress confirms, which a failed switch cannot do; a timeout would overbook.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-15` is an expected failure. It covers one case.
