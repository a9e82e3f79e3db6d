# OUTAGE-55: partitions of 48 controllers fail more requests than in 0.2.0

**Found by** a model developer, with `benchmarks/failure-scenario partition` after the storm.

**How it shows.** 7.0% of the requests failed, against 2.3% with 0.2.0 on the same machine, in one run of each build. About 1,050 failed from 8 s to 20 s, after the leader was cut off.
About 2,450 got `OUTCOME_UNKNOWN` or `STALE_VIEW` from 53 s to 56 s, after the 24/24 split. The scenario's expectations hold, and the history passed `check`.

**Cause.** Since the fix of WRONG-12, the owner compares every standby connection that opens within an epoch: three reads of four requests each, and a marker. All standbys reconnect when an even split ends,
so all comparisons started in one second, and each unanswered request was repeated in the next. The probes waited behind them, and the view was stale for about 2 s.
Requests from the start of the 8 s split then reached their timeout of 10 s.

The failures from 8 s to 20 s have another cause: the new leader lost its quorum while the takeover of 10,699 switches saturated the machine, and a second election followed.

**Fix.** `ComparisonQueue`: an owner runs 8 such comparisons at a time, and merges repeated requests. A connection with another generation, or of a known duplicate, does not wait.

**Results.** Failed requests of about 4,000 in successive even splits of 8 s, with 12 controllers and 7,500 switches on 8 cores:

| Build | Failed requests |
|---|---|
| 0.2.0 | 4, 11, 0 |
| Before the fix | 259, 172, 0 |
| With the fix | 1, 0, 0, 0 |

With 48 controllers, the scenario now fails 3.4% of its requests in one run, against 7.0% before and 2.3% with 0.2.0; `STALE_VIEW` fell from 1,450 to 61. Nearly all of the rest are timeouts after the even split.
In that run it ended with two elections, and few writes committed for another 2 s, perhaps because the scenario raised W to 47 while one controller was not ready. That was not traced.

**Wrong guesses.** More CPU per takeover: the threads' CPU times were within 15% of those of 0.2.0. `FeedRepair` and `FragmentChannel`: neither showed in a profile. Nor did the comparisons, in a run with 8 controllers that
hardly failed; they were found by reading what a reconnect does.

**Test.** `StandbyReconnectTest.ownerRunsAtMostEightComparisonsAtOnce` fails without the bound.

**Cost.** A clone that has its original's generation, and connects to a standby together with thousands of switches, is found later: 1,500 comparisons took 12 s at a round trip of 60 ms.
