# Preemption

**Problem.** Tried as a carrier would, a gold service lost its only detour to bulk traffic in 5 of 10 cuts. Restoring in the order of priority cannot fix that alone: each controller restores its own share,
and the bulk traffic may already be on the detour. The winner must be able to take bandwidth, and no link may be overbooked meanwhile, in the log or on the wire.

| Option | Gain | Cost |
|---|---|---|
| One block accepts the winner and evicts the victims. The winner's path books nothing until they confirm | Atomic, and `COMMITTED` after one commit | New operations, free bandwidth that can be negative, and a new wait in the ingress rule, the meter, resizes, reads and snapshots. Designed, not built |
| Mark the victims down, and let the winner retry | Nothing new | The victims still book their paths, and return at their next retry. Any request can take the rest |
| Decide the victims, hold the bandwidth in the leader, then admit the winner as usual | The existing invariants cover every step; the data plane does not change | One more commit before the winner exists. A fault in between interrupts the victims in vain |

The third was chosen, because the winner's packets must wait for the victims' confirmation in every design, and a lost hold costs time but never a wrong booking. The first was not measured against it.

## Choices

- **The search needs bandwidth by priority.** The table omits the default priority, which is the total minus the others. Plain reservations therefore do not touch it, and it is allocated with the first other priority.
  A refusal gets a further search only if a lower priority exists, and one link of its cut could be freed.
- **Lowest before fewest.** The search admits one more priority at a time, and takes the first path. Within a priority it minimizes delay and not the number of victims, which is not additive over links.
- **The hold alone is not enough.** A victim shares its own retiring booking, so it needs no free bandwidth to return. A proposal is also sent again if it is overdue, and its copy would preempt a second time.
  So the proposals of the winner and the victims are deferred until the hold ends.
- **Holds are served in order.** If each waited for room beside all others, a steady stream of winners would starve the oldest.
- **Only what can confirm counts.** The first version counted any record whose source was reachable. One that was stuck, behind an unanswered barrier or in a move to a dead switch,
  would have broken the other victims at each retry of a `DOWN` winner. That was found by reading.
- **A dry run** first skipped preemption, and was refused where the reserve succeeded. Its origin now makes the same search.

## Measurements

Three controllers and the emulator on three cores of a busy host. 1,000 reservations of 1 Mbit/s fill a path of two links; three runs each, of which the first is cold.

| Winner | Victims | Request to `INSTALLED` | Release until all victims are installed again |
|---|---|---|---|
| 1 Mbit/s | 1 | 275, 76, 76 ms | 0.12 to 0.21 s |
| 1,000 Mbit/s | 1,000 | 408, 230, 214 ms | 0.36 to 0.67 s |

## Tests

The simulator's usual bandwidths marked 2 reservations as preempted in 6 seeds, so the seeds with priorities use three times as much. Of 60 seeds, 13 then failed with one rule too many.
That was the checker: a `DOWN` reservation keeps the shared rules at its destination by design, and the other seeds had rarely ended with one. With those rules counted, the 13 pass.
The final check now also fails if a `DOWN` reservation would fit by preempting.

## One planner (0.4.1)

Testers found seven bugs, WRONG-670 to MINOR-676, with one root: six places each predicted what admission would do. Now `PreemptionPlanner` takes a *winner*, which is a requirement and a preview of the rules that later admit it
(`createRecord` as a dry run, or `previewMove`). It runs that preview, selects the victims, and evicts them. Admission, dry runs, `simulate` and the prediction of a removal all call it.
Only the refusal figures and the origin's decision to propose cannot, since they run beside the state thread. They share its link test, `hasCapacityAfterPreemption`.

| Question | Options | Choice |
|---|---|---|
| A higher priority meets a lower hold | Cancel the hold; or wait for it | Wait, with a hold of its own so that later requests cannot starve it. A cancelled winner would be refused after its victims had left. The price is up to one more wait for confirmations |
| How the search sees holds | Ignore them, and let the selection fail; or count them by priority | By priority, in the table of the reservations. Ignoring them costs each concurrent winner a second search and selection |
| The hold's timeout | 3 s plus the victims' own lag; or a constant above the longest lag and the write's timeout | The constant, 6 s, restarted by each gain. A request whose victims were interrupted in vain then gets no definite error |
| A link needs higher victims than the bookings suggest | Take them; or search again | Search again, with that link allowed only from that priority. The first could take priority 2 although another route had 6 |
| A forced removal breaks a high priority | Keep it from preempting; or predict the victims | Predict. A `DOWN` reservation preempts at its next retry anyway |

The options that lost were reasoned about, not built.

**Still approximate.** `max_bandwidth_mbps` counts victims that cannot confirm, unless the refused bandwidth itself would fit with them; then it counts no victims at all.
A hold keeps only link bandwidth, so a concurrent write that takes the winner's last meter still interrupts its victims in vain.

The cost of a selection, and the end of the limit of victims, are in [mass preemption](mass-preemption.md).

## As built at commit 9f978fd3

### Priorities

A reservation has a `priority` from 0, the highest, to 7. The default is 4, and a higher one needs an operator's token or one with [`highest_priority`](../docs/tokens.md).
Broken paths are restored in the order of priority. A reserve, resize, edit or restoration that finds no path with free bandwidth *preempts* reservations of strictly lower priorities:

1. The leader takes the shortest of the paths whose highest victim has the lowest priority.
2. It selects victims on the full links: the lowest priority first, then those that keep one of [two paths](../docs/protection.md#add-a-standby-path), then the smallest one that suffices, or else the largest. It spares each one without which the path fits too.
3. A victim that fits elsewhere moves there, make before break. Any other becomes `DOWN` with the reason `PREEMPTED`, and returns by itself when a path is free.
4. The leader keeps the bandwidth from all other writes until the victims' sources have confirmed, and then admits the winner like any other path. So no link is overbooked at any moment.

If the victims do not confirm within 3 s, the request gets `OVERLOADED` and they return. A change of leader likewise lets them return, unless the winner is admitted first.

| Limit | Consequence |
|---|---|
| Only link bandwidth is preempted | Full tables and access ports refuse any priority |
| A victim's source must be reachable, and both ends of a two-way one | Other victims or another path are chosen, or the request gets `NO_CAPACITY`. A dry run does not check this |
| A path has at most 1,024 victims | Likewise. Grow a larger reservation in steps |
| Drains, reroutes and the detours of a removal preempt nothing | They need free bandwidth, and `max_bandwidth_mbps` of a refusal counts only that |
