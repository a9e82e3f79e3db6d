# Switches change owner only when that helps

## Problem

The leader logged only how many switches it moved. In a run of 0.4.0 with 48 controllers and 30,000 switches on one machine, it proposed 111,204 changes in 200 s,
duplicates included. The only fault of a controller, a cut of 20, needs 12,500. The logs showed four loops:

- **The leader was degraded for leading.** Leadership went from c2 to c1, c3, c1, c2 and c3 in 36 s, without a fault of a controller. Each lost its 600 to 900 switches at once.
- **Rebalancing ran at 150 a second for over two minutes**, through the storm, to undo those drains and the first assignment.
- **A slow command was proposed again** every 667 ms: 11,667 switches three times, and then 7,650 three times.
- **Verdicts came and went** within a second, and differed between controllers.

The leader now logs the reason and count of each round, its busiest owner, and who loses switches. A verdict names its signal.

## Decision

A move is either **needed**, because the switch has no working owner, or it **can wait**. Needed moves go at once. The others follow what each controller reports about itself:
the log index up to which its takeovers have ended, and whether its feed or its commits (500 ms from append to application) are late. Nothing reads the host's CPU utilization.

| Rule | Why | Simulated test: without it, and with it |
|---|---|---|
| A move that can wait goes only to a controller whose last takeover has ended | The takeover is the load | Switches sent to a region that never finishes: 3,750; 150 |
| A late target gets one batch per 30 s, or per 2 s in a drain | Waiting for ever would keep a bad placement under steady load | In 30 s of late commits: 150 a second; none |
| A degraded controller loses switches only once it has stayed slow for 0.7 s more, a third of a share per round, and only while it is still slow | Its other roles are cheap to move, and switches are not | A delay of 0.9 s moves all its switches; none |
| A leader is not degraded for 60 s if its predecessor was, has recovered, and had at least a quarter of its delay | That delay belongs to the role | Changes of leader in 15 s: 6; 1 |
| After too many verdicts there are none for 5 s | A fourth verdict among 28 live controllers cleared the other three, which returned at once | The verdict returns within 3 s; after 5 s |
| A takeover of over an eighth of a controller's switches neither degrades it for its feed nor drains it | The next owner would be as late | `FeedLatenessTest`, `ReportTableTest` |
| A follower that is unready for 5 s but applies entries is drained like a slow one | It failed, and all its switches loaded the others | `ReportTableTest` |
| An owner with a late feed and 1.5 times the average is relieved first, and does not lead | A commit and every write depend on the leader | `OwnershipManagerTest` |
| After 15 s, a leader hands its switches to its region, if that has 5 live controllers and the average is 200 switches | Its threads limit every write | `AssignmentPlannerTest` |
| A command in the log is not repeated, and after 300 ms other switches need not wait for it | Under load one command took 7 s | `OwnershipManagerTest` |
| While a network connects, a switch waits 20 s instead of 5 s for a controller of its region | Correcting a remote first owner takes minutes | `AssignmentPlannerTest` |

An index of each process's switches lets a round visit only those that may move. At 30,000 switches a round takes 0.1 to 0.4 ms. The search for imbalance, once a second, took 14 to 20 ms, and 3 ms since it
skips the switches that have no lighter controller. The old round was not timed again; its comment said tens of milliseconds.

All of this is the leader's choice among existing commands, so it needs no cluster version. A controller of 0.4.0 reports no load and delays no move.

## The switches of a lost side

The cut removes three neighboring regions and a third of a fourth. With the third target in the nearest region, 8,750 switches reached only the minority, and one of the fourth region's controllers ended with 2,467.
Its takeovers took over 10 s. No planner can repair that, since it chooses only among existing connections.

**The advice therefore changed, and the emulator with it. This changes the yardstick.** The third target is now spread over all controllers within 100 ms, and the shared address balances over all controllers, as the manual
already said (bf9bc7cb). The emulator's limit on dials also restarted the backoff of its fallback, which a real switch does not do (f0408041). It is still slower than the documented setup, whose two shared connections are open before the cut.

One run per column, with the same seed on a shared host. The later ones include other changes to the JVM, the view and admission, so **no row isolates this work**.

| | 0.4.0 | First version, old targets | Later version, new targets | Last version, new targets |
|---|---|---|---|---|
| Changes proposed after the start | 111,204 | 45,014 | 75,222 | 24,248 |
| Switches drained from degraded controllers | Thousands | 0 | 0 | 0 |
| Switches that reached only the minority | Not logged | 8,750 | 3,856 | 3,856 |
| Their commands, s after the failure was detected | Not logged | 2.4 to 15 | 1.0 to 7.1; half by 3 | 1.6 to 7.1 |
| Most switches of one owner in the partition | Not logged | 2,467 | 1,754 | 1,438 |
| Failed at 8,000 requests/s: before the cut | 10% | 54% | 11% | 0% |
| During it | 83% | 81% | 70% | 49% |
| In the 16 s after healing | 84% | 78% | 31% | 36% |

**The targets of 2% and none are missed.** The machine was saturated before the cut in the first three runs, and the fourth had an installed p50 of 0.9 s there. In the third, about 40,000 changes came from the failure detector: starved processes were silent for 700 ms, and answered
again within about a second. The second run had about 400 of those, and the fourth none.
In the fourth, the 3,856 switches were proposed 8,024 times for a connected owner. The likely cause is that the leader's state thread learns of an append so late that the command counts as lost.

## What failed, or was not built

- **Overload against the present average.** After a partition healed, every controller of the majority exceeded it, and the leadership moved three times in 7 s (10 controllers). The highest average of two minutes now counts.
- **Overload from 1.25 times the average, and a leader that hands over at once.** Each election moved 750 switches to the leader's region, and as many from there to its predecessor.
- **Waiting for an appended command without pipelining** would have delayed a failover by that command's whole commit.
- **No interim owners.** Without one, writes wait for a stale switch instead of avoiding an unreachable one ([3,720 against 1,124 ms](partition-availability.md)). They stay, load no rules,
  and during a failure yield without the wait of 200 ms.
- **A grace period after wrong suspicions** would have saved many of those 40,000 changes, but it is a longer failover timeout.
- **An overloaded controller that refuses connections** would spread the switches under the old targets too. It cannot know before the handshake whether a switch has another controller.
- **Refuted:** that rebalancing kept a start of 48 controllers from converging. Those changes followed closed connections.

## Cost

A slow controller loses its switches 0.7 s later, and in up to three rounds. A slow leader that follows a briefly slow one can keep its role for 60 s. Under steady overload the return after a failure takes far longer.
In a large cluster, each lasting change of leader moves about two controllers' shares. The national size was not run.
