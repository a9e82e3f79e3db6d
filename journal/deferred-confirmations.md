# Confirmations wait for the end of a mass restoration

**Removed.** It [gained nothing with 48 controllers](storm-and-partition-regressions.md) either. Commit c3d48ed5 has the code and its test.

**Problem.** A restored path is a move and a confirmation. Traffic flows once the ingress has its rule; the confirmation only frees the old path. Yet it needs a loop end and two rounds at the switch, a decision of the leader, its application on every replica,
and later the deletion of the old rules. All of that competed with the paths that were still broken.

In a failure on 4 controllers, applying confirmations took 12% of a state thread against 18% for the moves, and deciding them 8% of admission against 28%. Their evidence took about 7% of a switch thread.
Weighted for 16 or 48 controllers, that is about a fifth of what a restoration adds.

## Options

| Option | Verdict |
|---|---|
| A lower work class at the leader | Rejected by reasoning. It reorders one thread, which is idle on a shared machine, and saves neither the evidence nor any replica's work. A new class also changes the ordinals that 0.4.0 reads |
| Delay the proposal of every unawaited confirmation | Rejected. Preemption, drains and the background window wait for them, and the evidence would still be early |
| **The ingress owner delays the evidence during a burst** | Chosen. The paths of one ingress then also share one sequence of evidence |

`ConfirmationDeferrals` counts the moves off a link that is down and not damped. From the 33rd of a burst it defers their evidence, until 200 ms pass without such a move, or for 1.2 s.
It defers nothing that a write awaits, no protected record, and no move that frees a link with less than an eighth of its capacity free, since another path may need that bandwidth. The restoration window does not count the deferral as lateness.

## Measured

4 controllers with WAN delays, 2,000 switches and 13,000 reservations on 4 cores of a host with a load average over 100. A temporary patch switched the deferral between failures of the busiest switch in one cluster. Times are in ms.

| | With | Without |
|---|---|---|
| Affected paths | 2,737; 2,396; 2,541; 2,458 | 2,944; 3,013; 2,633; 2,534 |
| Restored p50 | 594; 537; 395; 379 | 466; 507; 416; 481 |
| Restored p99 | 1,198; 1,274; 1,112; 907 | 949; 1,508; 848; 1,175 |

**These runs show no gain.** I had expected about a tenth at this size, where replicas weigh a quarter of what they do with 16 controllers, and equal runs differ by more than that.
The work does move: in the first three seconds of a failure, confirmations were 7% of a state thread against 30% for the moves. The effect with 16 or 48 controllers was not measured by itself.

The first failure of each cluster had a p99 of 2.7 and 3.1 s for 3,460 paths, twice the time per path of the later ones. The compilers took over a quarter of all CPU time then. `standard-run` measures only a first failure.

**Cost.** Such a reservation stays `COMMITTED`, and its old path booked, up to 1.2 s longer, and on a switch without evidence up to its flow cache lag more. A request for over an eighth of a link can be refused meanwhile; requests have never waited for a restoration.

**Test.** `DeferredConfirmationTest`.
