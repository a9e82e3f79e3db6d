# Table limits at the owner

**Problem.** Admission books rules and meters, but a switch holds more than the log implies: unused entries stay for their grace period, and early rules precede their booking.
A switch without a declared limit shows its limit only by a refusal. Before, a refusal was handled after the commit, by reports from ingress and hop owners to restoration.

## Staying within a limit

`TableOccupancy` counts the entries. An addition at the limit waits, and as many unused entries as wait are deleted at once.

| Question | Option | Result |
|---|---|---|
| An addition at the limit, and nothing to delete | Hold it back | Rejected. It would need a second way to renew the path, to stop wider matches and to notice a larger table |
| | Send it | Chosen. Only the switch refuses, so there is one path for all of that. It waits while an addition that fits is in flight, since a switch may reorder a batch |
| The count at a refusal | The count after the batch | Too low if the batch had deletions, which would refuse feasible requests |
| | The count before the batch, plus its additions | Chosen. Too high at worst, and the next refusal corrects it |
| The first refusal, while unused entries exist | A fault | It renewed confirmed paths whose entries were held only by surplus rules |
| | Never a fault | A switch that refuses one rule while others come and go would never be reported, and `INSTALLED` would be false |
| | No fault once per entry | Chosen |

## Raising a learned limit

| Option | Result |
|---|---|
| Let it expire | Each expiry admits a burst of reservations that the switch then refuses |
| Add one probe rule, as before | Proves nothing: admission keeps headroom, so the table never reaches its limit |
| Fill the table to the limit plus one, only when it is nearly full | Built first. `DOWN` reservations book entries that the switch does not hold, so admission can refuse at half the limit, and the limit would never rise |
| Fill it at any occupancy, up to 16,384 entries, in a twentieth of the switch's time | Chosen. A booked addition that finds the table full ends the probe and gets its entries |

The pause was first twenty times the duration of the last probe, without a bound. `RandomFaultSimulationTest` found that a probe during a pause of the switch then kept `REFUSED_RULE` for minutes.

A probe that succeeds withdraws the limit. Raising it by steps would refuse feasible requests for many periods after a switch had refused everything for a moment.

**Limit.** Open vSwitch limits each table, and the count is one per switch. That is exact while all rules of paths are in table 0.

## The known issues

- **OUTAGE-64.** A hop's priority came from what its owner had seen. It is now a function of the record, and each logged confirmation reaches the hops: one task and one lookup per hop.
  Reloading the records before each repair was the alternative; it delays the repair, and does not order the retries.
- **OUTAGE-57.** Within a declared limit no move is refused. Beyond a learned one, restoration evicts a record none of whose paths can deliver, but it knew only failed links.
  My wrong guess was that the booking alone would end the issue: a test with an undeclared limit and a lost rule of the earlier path still needed a teardown.
  The reports of missing rules, which renew a current path, now also mark an earlier one for 3.5 s.
  Writing the lost ingress rule of the earlier path again was rejected. A confirmation of the new path may be in flight from before the loss, and would free the path that the rule leads to.
- **OUTAGE-65, MINOR-17, MINOR-24** end with the booking of static rules and the deletion of the teardown. `FullTableRecoveryTest` shows each on whole controllers.

**Cost.** If a faulty destination refuses a move within its declared limit, and the earlier path also loses a rule, the reservation is `COMMITTED` and delivers nothing until one of the two switches accepts.
A full table at an upgrade refuses the static rules, and confirms no new path or move until entries are free.

## As built at commit 9f978fd3

### Table limits

**Everything that the log implies for a switch fits that switch**, because admission books `max_rules` and `max_meters`. The owner keeps the rest within them:

- An addition at the limit waits for the deletion of unused entries, which then skip their grace period.
- [Early rules](early-installation.md#before-the-commit) use only the first three quarters of the limit.
- A static rule that the switch refused as full is not retried while the log books more than the limit, so it takes no entry of a `DOWN` reservation's egress. The MPLS drop rule and gates are exempt.

| A switch refuses an addition as full | Result |
|---|---|
| Without a declared limit | The number of entries that it holds is logged as its *learned limit*, and booked against |
| Below its declared limit | The switch is faulty |

While it refuses a rule that the log implies, the switch is [reported](../docs/incidents.md#problems-in-status), paths avoid it, and the rule is retried.
Afterwards the owner tests it every 3 s (a large table up to every minute), with rules for the unused label 15 or with unused meters. The problem ends when the switch accepts one.
A learned limit ends when it accepts one more than that limit.
All [static entries](booked-entries.md#bookings) are booked against it, held or not, so up to 10 free entries can take no path. A `flow_cache_lag_ms` on the switch frees the 9 of the sentinels.
A refused move whose earlier path is broken makes its reservation [`DOWN`](restoration-actions.md#reservation-rules) until that path's entries are free.

### Lost rules

After a listing, the missing rules are written in this order, and each group only after the switch has answered the previous one. A freed entry of a full table goes to the first group that lacks one.

1. Static rules.
2. The rules of confirmed paths, with the meters and narrower rules that they need.
3. Those of reservations that were confirmed earlier and have no confirmed path. A drop rule holds the entry of such an ingress until its hops are confirmed.
4. All others.

A shared rule counts as confirmed after a takeover. A lost rule that the switch accepts again changes no reservation.

If the switch refuses a rule, its owner has each confirmed path that uses it *renewed*, so that `INSTALLED` stays true: the reservation keeps its links, labels and bandwidth, and becomes `COMMITTED` at a new `revision`.
It then leaves a refusing transit switch if a detour is free, and otherwise is `INSTALLED` again once the switch accepts the rule.
That takes one commit after the refusal, or, if the path was confirmed only later, after the next retry.
