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
