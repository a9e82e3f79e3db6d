# WRONG-691: a fast clock hides events, or freezes their times

**Found by** independent model testers of the API and of replication.

**How it showed.** After one write under a leader whose clock was a day ahead, all later events had that time, and two failures of a link became one. After a token was created through a follower that was 20 s ahead, polling with `since` missed ten events.

**Cause.** The log's time was the maximum of all leaders' clocks. A token's event has its proposer's time, so times could decrease, but `since` assumed that they never do.

**Fix.** From version 5, the time follows a clock that is over 5 s behind it (`ReplicaState.computeNextTimeMillis`). Smaller differences still only stop it. Times then decrease more often, so `since` also selects everything after an event that has exactly its time, which is what a poll sends. That is a read, and needs no version.

| Option | Verdict, on paper |
|---|---|
| Let tokens advance the log's time | Admission's copy of the state does not see tokens, and a fast follower would stop the time for all |
| Give a token's event the time of the last decision | Hours old in an idle cluster |
| `since` selects everything after the first event at or above it | After one event in a wrong year, it selects everything |

**Other places.** `TokenEventRecorder` uses the same function. `VersionEventRecorder` keeps the maximum, since its one event is recorded at version 4; `since` covers it. `LinkFailures` compares the absolute difference. [clocks.md](../clocks.md) lists all uses.

**Tests.** `EventHistoryTest.timesFollowACorrectedClockAndFailuresStaySeparate`, `pollWithTheTimeOfAFastEventGetsAllLaterEvents` and `version4KeepsTheHighestTime`.

**Cost.** A page that meets an event before `since` scans the events up to twice. Not timed.

**Limit.** If the fast event is discarded between two polls, the next poll gets nothing before that time, and `discarded_until` may be lower than its `since`.
