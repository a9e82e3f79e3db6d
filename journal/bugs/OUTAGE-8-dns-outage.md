# OUTAGE-8: without DNS, a short partition stops the cluster

**Found by** an independent model tester who followed bug reports of other systems.

**How it showed.** Members had host names, the name server failed, and a partition of 4 s closed the connections. They stayed closed until DNS returned, and nothing named the cause.

**Cause.** Every dial resolved the name again, and a failure was discarded.

**Fix.** `PeerResolver` returns the last address at once and refreshes it in the background. The status names a host that has never been resolved.

**Test.** `PeerResolverTest`.

**Cost.** After an address changes, one more dial goes to the old one. Addresses are not stored, so a process that starts during the outage depends on its peers' dials.
