# WRONG-4: removed link reappears

**Found by** an independent model tester of the view.

**How it shows.** A partitioned controller lists a removed link, even to a session that has read `NOT_FOUND`.

**Cause,** as reported; no patch has confirmed it. The inventory's age is unbounded. `ReadAdmission.startRead` returns `NOT_FOUND` without a session token, so the session keeps its old inventory revision.

**Fix.** Not reached.

**Test.** `known-issues/run WRONG-4` is an expected failure. It covers one case.
