# Desired rules as a function, and one reconciler

**Problem.** `IngressEntry` had grown to 665 lines. One method chose the next command, reported confirmations, freed meters and told restoration whether a move was blocked.
Three refusal flags steered it, and hop rules, the drop rule for unknown labels, probes and deletions each had their own command logic.
Most of the growth came from fixes for full tables, and each of the last three fixes of OUTAGE-57 had caused a regression. Shared rules, gates and standby paths would each have added a further kind.

**Design.** Three parts that know little of each other:

| Part | Knows | Does not know |
|---|---|---|
| `IngressState`, `RuleLayout`, `StaticRules` | What the switch must hold, as a pure function | Commands, refusals, timers |
| `RuleEntry`, `Reconciler` | The difference, its order, free entries, retries | Reservations |
| `HopConfirmationTracker`, `RevalidationTracker`, `FlowCache` | When something may be confirmed | Rules |

## Options

| Question | Option | Result |
|---|---|---|
| Are meters entries of their own? | Yes, as in OVN: push each desired value into its own table | Rejected on paper. A meter and its rule could then be in flight together, and a switch may reorder a batch. Every invariant of the form "the meter never exceeds the booking of the rule's path" would need a second argument |
| | No: an entry has a rule and its meters, and one command in flight | Chosen. Only the deletion of an unreferenced meter is an entry by itself |
| Push or pull? | Compute the desired state at each input change | Rejected: a queued command can be stale, and a burst of resizes computes each one |
| | Compute it when the entry is dequeued | Chosen, as before |
| How does a refusal change the next command? | Flags in the entry, as before | `lastCommandRefused` alternated between two commands, which nobody could read from the code |
| | The desired state names a fallback rule, and the reconciler skips the steps that it has tried since the last success | Chosen. The function no longer sees refusals |
| Where is the installed rule of a hop kept? | As a `FlowRule` | Rejected by counting: a general rule is five objects or more, against an estimate of 280 bytes per hop for everything. A hop that holds its desired rule points to the flat `HopRule` |
| Overlapping matches | Two structures with pairwise comparisons, cut off at 256, and an index for urgent entries | Replaced. Beyond 256 missing rules, unrelated rules waited |
| | One tuple space index, used three times | Chosen: exact, one lookup per mask. A match without an overlapping wider one also saves its drop rule, which was written whenever any lower priority existed |
| Priority after a listing | Urgent, interrupted and promoted entries, evaluated at each enqueue | Replaced |
| | One enum that is a function of the record, applied strictly at all times | Rejected on paper: each restoration from `DOWN` would stop all new reservations of its switches for a round trip |
| | The enum, applied strictly only to the difference of a listing and to the free entries of a full table | Chosen |

A confirmation is now sent from the barrier reply. Before, the entry went to the end of the switch's queue first, only to find that it had nothing to send.

## The flow cache

`FlowCache` has one method, so that evidence of revalidation can replace the timer per switch. `RevalidationTracker` numbers the changes, so a resize of an older rule still waits for nothing.
An unused meter now waits for the cache before its grace period starts. It had waited for the longer of the two, which is not enough once a full table may cut the grace period short.

A per-switch lag is in the log, so all owners agree on it, which was the cause of WRONG-57. A wait ends at the later of the lag at its start and the current one, so lowering the value shortens no wait that has begun.
