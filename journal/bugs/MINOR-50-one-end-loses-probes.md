# MINOR-50: a reserve gets `STALE_VIEW` beside a foreign multicast rule

**Found by** an independent model tester of the switches ([its finds](../switch-test-finds.md)).

**Cause.** A foreign rule for multicast above the probe rules took the probes of the neighbor, but not the unicast returns of the switch's own. Only one end reported a loss, which justifies no definite refusal.

**Fix** (version 5). A side effect of 97a8cadb, which made returned probes multicast too. Both ends now report the loss, and the reserve gets `NO_PATH`.
The links stay unusable while that rule exists, and `status` names it. This was noticed when the expected-failure test for the bug passed.

**Test.** `ForeignMulticastTest`. On a cluster of version 4 it gets `STALE_VIEW`. It was not repeated on a real switch.
