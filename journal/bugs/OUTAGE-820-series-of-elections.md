# OUTAGE-820: each new leader was replaced before it had committed anything

**Found by** a run of the storm with 48 controllers on a machine that was short of CPU. The log of 0.4.0 shows the same after a partition, with nine terms in 18 s.

**Symptom.** Eleven terms in 18 s of a storm, during which the log grew by 60 entries. 42% of the storm's requests failed.

**Cause.** A leader whose state thread applied nothing for 1 s handed over, although the followers were as slow. Its successor copied the state for admission, and the collections that moved this copy paused it for 300 to 590 ms.
The followers' timeout of 500 ms expired, and the next leader copied the state too.

**Invariant.** Slowness replaces a leader once. Only a failure, or a much longer silence, replaces its successor.

**Fix.**

- For 20 s after it has begun to follow a leader, a follower waits 1.5 s instead of 0.5 s, if the failure detector reports both that leader and the previous one alive. A leader that the detector reports dead is still replaced after 150 ms.
- A leader whose state thread applies nothing hands over after 3 s. It still does so after 1 s if its unapplied entries fill half of admission's window, since only then are commits about to stop.

**Tests.** `ThreadStallScenarioTest`: `leadersThatStallWhileTheyCopyTheStateCauseOneElection` had 10 elections without the fix, and `slowTaskOfTheStateThreadThatBlocksNoCommitKeepsTheLeader` had one.

**Cost.** Within 20 s of a transfer or a wrong suspicion, a leader that falls silent is replaced after the detector's 700 ms instead of 500 ms. If only its consensus thread hangs, that takes 1.5 s.
Owner changes wait up to 2 s longer for a leader whose state thread hangs. No timeout of a request changed.

**Other attempts** are in [overloaded-leader.md](../overloaded-leader.md).
