# MINOR-14: narrow watch omits removed

**Found by** an independent model tester of the clients.

**How it shows.** A topology watch of one link or switch ends with `NOT_FOUND` and never sends `REMOVED`.

**Cause,** as reported; no patch has confirmed it. `ViewWatch.runStep` resolves the scope in every step, and fails with its `NOT_FOUND`.

**Fix.** Not reached.

**Test.** `known-issues/run MINOR-14` is an expected failure. It covers one case.
