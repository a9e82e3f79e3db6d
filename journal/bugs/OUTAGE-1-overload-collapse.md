# OUTAGE-1: overload collapse

**Found by** an independent model tester of overload.

**How it showed.** Overload collapses throughput and outlasts its cause, with `OUTCOME_UNKNOWN` instead of `OVERLOADED`.

**Cause.** Four queues held seconds of work where nothing could refuse it.

1. **The Java client's connection.** With the API thread short of CPU, calls waited in the stream until they timed out. Each timeout suspended the controller and moved all its calls to another, with
   retries after 5 ms that no budget limited. Thread dumps showed the client in that failover, and an idle state thread at the controller.
2. **`CallStream`** stopped reading while call memory was short, so the calls behind were never shed.
3. **`InFlightWindow`** started six windows, or 3 s of work, on a step to overload, and its base did not shrink for a slow cluster.
4. **Replication** admitted 2 MiB, and sent each lagging follower 4 MiB, on links of any speed.

**Fix.** Each is now bounded by its measured throughput, and the excess is refused unsent or unstarted: `CallQueue` in the client, refusals in `CallStream` while the controller sheds,
a burst only for items that others have overtaken, and `ThroughputWindow`.

**Results.** One run per row, with 300 switches and 20 s of overload, on a host with a load average of 50 to 80 on 32 cores. The counts are those of `bench` for the requests of that phase.

| Limit | Code | Offered per second | Succeeded | `OVERLOADED` | `NO_QUORUM` | `OUTCOME_UNKNOWN` | Failures from 10 s after the end |
|---|---|---:|---:|---:|---:|---:|---:|
| 3 controllers and the emulator on 2 cores | Fix 4 only | 15,000 | 3,078 | 0 | 253,589 | 41,504 | 581 |
| The same | Fixes 1 and 4 | 15,000 | 43,601 | 254,965 | 0 | 13 | 0 |
| 5 controllers on 3 cores, each sending at most 6 Mbit/s | All | 8,000 | 32,704 | 125,636 | 2 | 493 | 0 |

No run had an election. The original case, with 8 controllers and `bench` on 8 cores, was not repeated.

**Tests.** `ClientOverloadTest`, `CallStreamLimitsTest.callsBeyondTheLimitAreRefusedOnceTheControllerSheds`, and `BandwidthScenarioTest.overloadOfTheLeadersUplinkKeepsItsThroughputAndEndsAtOnce`.
`LoadSheddingTest` has its two original bounds again (TEST-1), and a case for a slow server. `OverloadTest` permits 1% of unknown outcomes (TEST-3); it had 6% before fix 2.

**Cost.** A burst needs a few round trips to reach its full rate. The Java client's first refusals come after half of a call's timeout, so that a large burst still succeeds.

**What remains.** In the last row, one follower fell over 5 s behind on the leader's saturated link, and lost its switches, which returned within 13 s.
The presumed cause is an uneven division of that link, since admission follows the faster majority. `followerWithTheSmallerShareOfASaturatedUplinkStaysReady` is an expected failure with fixed shares.
Admitting at the slowest follower's rate was rejected: the leader cannot tell a small share from a slow follower, so one such follower would throttle all writes.
A client that opens unlimited plain calls can still saturate the API thread, since a refusal costs it as much as a start.

**Wrong guess and failed attempt.** The suspect had been catch-up traffic, but the first row has that fixed. Shrinking the base by the measured latency oscillated, since that signal is seconds old.

## Catching up from the own region

A follower that lagged got its own copy of the entries, through the connection that was already too slow. Now the leader sends the header of that append to a follower of the same region, which adds the entries and passes it on.

| Option | Why not |
|---|---|
| The follower pulls from a peer | A second flow control, and a second path that must verify entries against the leader's log |
| A relay for the leader's own region too | It delays every commit of a small cluster, and serves only followers that are current |
| **The leader delegates its catch-up batches** | Chosen. Windows, rejections and acknowledgements stay as they are. The source sends only entries that it has verified in this term |

The source is a follower to which the leader itself sends the shared batches, so it has every entry before the request for it. Heartbeats still come from the leader, and name the follower's last received entry, since they can overtake.

| `BandwidthScenarioTest` | Before | After |
|---|---|---|
| Shares of 4 and 2 Mbit/s under overload for 20 s | The slower follower falls behind for good | It is ready throughout |
| A restart 4 MB behind, with 1 Mbit/s from the leader | 32 s by the link's rate; not run | Under 3 s |

**What failed.** The first version gave a source 0.5 s and the follower its usual window. The requests wait 0.55 s behind the source's own entries, so the source was dropped, and the window would have halved the rate. Both now allow for that queue.
The second version awaited only the source's batches. If an earlier one from the leader was lost, the heartbeats no longer revealed it, and the follower waited for good; 1 of 300 seeds found that.

**A replaced test.** The expected failure limited each follower's whole downlink, which no sender can work around. It now limits the two connections from the leader, as its comment always said, and checks readiness every 100 ms instead of once.
A follower with a slow downlink keeps its own test.

**What remains.** A region whose only connection from the leader gets too small a share still falls behind; no other region serves it.
