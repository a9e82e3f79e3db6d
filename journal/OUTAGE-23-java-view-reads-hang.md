# OUTAGE-23: java view reads hang

**Found by** an independent model tester of the clients.

**How it shows.** The Java client's view reads ignore their timeout, block each other, or hang permanently.

**Cause,** as reported; no patch has confirmed it. `ViewSession.readView` holds its one slot across all retries, and a queued call gets its deadline only with the slot. Each read starts inside the previous one's completion, so synchronous failures overflow the stack.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-23` is an expected failure. It covers one case.
