# OUTAGE-43: a partial watch behind a proxy stays on a partitioned controller (rest of OUTAGE-37)

**Found by** an independent model tester of the earlier fix.

**Cause** (read from the code). The client replaces the connection for new calls, but moves a watch only to another URL or address.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-43` is an expected failure.
