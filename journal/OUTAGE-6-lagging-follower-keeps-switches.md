# OUTAGE-6: lagging follower keeps switches

**Found by** an independent model tester of consensus.

**How it shows.** A follower that is far behind stays ready, and owns switches that it does not program.

**Cause,** as reported; no patch has confirmed it. `Replica.hasCaughtUp` stays true after the first catch-up, and `isDiskStalled` needs a pending log sync. `OwnerAssigner` ignores the leader's list of stalled members.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-6` is an expected failure. It covers one case.
