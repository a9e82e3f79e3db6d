# OUTAGE-2: snapshot transfer election loop

**Found by** an independent model tester of consensus.

**How it showed.** A snapshot transfer at 10 Mbit/s to a member that the quorum needs causes endless elections.

**Cause.** Chunks of 2 MiB share a connection with heartbeats. Below 21 Mbit/s one chunk outlasted the timeouts of both sides, and each new leader restarted the transfer.
A repeated request queued a second copy of the chunk. Catch-up batches had the same fault: up to 4 MiB were in flight on a link of any speed.

**Fix.** The bytes of an incomplete message count as the leader's heartbeat, and the follower acknowledges while they arrive. That covers any message size at any speed, which smaller
chunks would not, since one entry can have 2 MiB. Every chunk restarts the retry timer. Catch-up batches stay within a `ThroughputWindow` per follower.

**Test.** `BandwidthScenarioTest`: `messageThatOutlastsEveryTimeoutCausesNoElection` and `followerCatchesUpOverASlowLinkWithoutAQueue`. The original script got a commit after 26 s and one election.

**Cost.** A catch-up starts with 64 KiB in flight, which doubles each round trip. A transfer still restarts if the leader changes for another reason.
