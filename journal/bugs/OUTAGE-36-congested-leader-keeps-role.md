# OUTAGE-36: a leader with a congested uplink keeps its role

**Found by** an independent model tester of the fix of OUTAGE-2.

**How it showed.** The leader of three controllers had an uplink of 1 Mbit/s, and an inventory of 3 MB was loaded. No write committed for 10 to 18 s, although the followers had an intact link.

**Cause.** Since the fix of OUTAGE-2, the bytes of an incomplete message counted as heartbeats without a bound, so the followers neither started an election nor granted a pre-vote.

**Fix.** After 2 s without a complete append, a follower grants pre-votes and requests them, if a majority without the leader is alive. It keeps acknowledging until a second voter agrees,
so one slow follower causes no election. `SlowLeaderTimeout` grows fourfold after each term in which it expired, so a message completes even if every link is slow. It resets after 60 s without such a delay.

**Rejected.** A transfer by the leader would wait behind the same message. A fixed bound on the heartbeats would bring OUTAGE-2 back.

**Test.** `BandwidthScenarioTest`: `leaderWithACongestedUplinkIsReplaced` and `largeBlockCommitsIfEveryUplinkIsSlow` fail without the fix. `slowFollowerKeepsAcknowledgingWhileTheOthersRefuseAnElection` guards the fix of OUTAGE-2.

**Cost.** The failover takes over 2 s, against under 1 s in release 40f6dde, and the large write must be retried. If several followers are slow, an election may bring no gain: one for a message of 2 to 8 s, two for one of up to 32 s.
A second congested leader within 60 s is replaced after 8 s.
