# OUTAGE-2: snapshot transfer election loop

**Found by** an independent model tester of consensus.

**How it shows.** A snapshot transfer at 10 Mbit/s to a member that the quorum needs causes endless elections.

**Cause,** as reported; no patch has confirmed it. Chunks of 2 MiB share a connection with heartbeats, so below 21 Mbit/s the leader steps down. `SnapshotReceiver.acceptOffer` restarts at offset 0 for each new leader.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-2` is an expected failure. It covers one case.
