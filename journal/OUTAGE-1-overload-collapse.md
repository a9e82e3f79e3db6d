# OUTAGE-1: overload collapse

**Found by** an independent model tester of overload.

**How it shows.** Overload collapses throughput and outlasts its cause, with `OUTCOME_UNKNOWN` instead of `OVERLOADED`.

**Cause,** as reported; no patch has confirmed it. Suspected: unbounded catch-up traffic. `PeerProgress.canUseRelay` bypasses the relay for late followers, `rewindTo` resends queued bytes, and `LeaderRole.grantCredit` ignores both. With 8 controllers on 4 cores, 20 s at 40,000 writes/s stopped writes for 32 s, with 223,159 `OUTCOME_UNKNOWN` and 3,491 `OVERLOADED`.

**Fix.** Not reached.

**Test.** The expected failures of `LoadSheddingTest` and `RestorationDurationTest` show the exceeded bounds in simulated time. No test shows a whole cluster's collapse.
