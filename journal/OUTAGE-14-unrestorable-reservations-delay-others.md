# OUTAGE-14: unrestorable reservations delay others

**Found by** an independent model tester of earlier bug reports.

**How it shows.** Many reservations without a path delay all other restorations.

**Cause,** as reported; no patch has confirmed it. `FailureScanner.poll` scans no new failure while `Restorer` has a backlog of searches that find no path.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-14` is an expected failure. It covers one case.
