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

## Size and speed

The goal was to end with less code, and this side missed it. The ingress logic, the overlap order, the refusal reports and the meter classification shrank, but occupancy, learned limits,
their probe, static rules and the flow cache interface are new: 3,012 lines of main code were added and 2,507 deleted. The deletions in restoration are not counted here.

Three controllers on 4 cores of a loaded host, 600 switches, 10,000 reservations, 500 requests/s, `--rule-limit 2000`, and the failure of the busiest switch (3,400 paths). Times are in ms, one figure per run; the builds of each pair alternated.

| Build | Installed, calm, p50 | Restored p50 | Restored p99 | CPU of the switch threads, s |
|---|---|---|---|---|
| The commit before the rewrite | 564, 505, 477 | 3,019, 2,880, 3,041 | 4,125, 4,239, 3,715 | 25.5, 26.7, 23.6 |
| The rewrite | 534, 493, 471 | 1,595, 2,794, 3,109 | 3,787, 5,104, 4,682 | 27.4, 26.2, 23.6 |
| 0.3.0, with its own emulator | 507, 506 | 1,721, 1,189 | 2,265, 2,218 | 22.7, 21.2 |
| The rewrite with static rules | 502, 502 | 1,744, 2,341 | 3,367, 4,321 | 24.8, 25.6 |

The cores were saturated, and runs of one build differ by more than the builds of the first pair. The gap to 0.3.0 exists before the rewrite; the general `FlowRule` and the new switch model came in between, and were not measured apart.

## The flow cache

`FlowCache` has one method, so that evidence of revalidation can replace the timer per switch. `RevalidationTracker` numbers the changes, so a resize of an older rule still waits for nothing.
An unused meter now waits for the cache before its grace period starts. It had waited for the longer of the two, which is not enough once a full table may cut the grace period short.

A per-switch lag is in the log, so all owners agree on it, which was the cause of WRONG-57. A wait ends at the later of the lag at its start and the current one, so lowering the value shortens no wait that has begun.

## As built at commit 9f978fd3

### Fencing

The epoch of a switch is the `generation_id` of its role request. For each connection and epoch, the
owner takes these steps in order. Queued commands are dropped when either changes.

| Step | Reason |
|---|---|
| 1. After connecting, confirm ownership with a linearizable read | A restarted switch has forgotten its generation, and would accept a deposed owner |
| 2. Request MASTER, and send nothing until the reply | A new connection can write even if its request is refused |
| 3. List the rules and meters, and meanwhile pass a read barrier on the reservations | No rule that an ingress relies on may be newer than the local state |
| 4. Write only the difference | Valid rules are never touched, so traffic is not disturbed |

Standbys request SLAVE with the generation that the switch reports, and ask for no port status. An owner never adopts a higher
generation. If a switch holds one from an earlier cluster, `status` says so; restart that switch.

The listing and step 4 are repeated when the switch reports that another writer deleted one of our rules, and when the
meters, which are listed every 10 s, or the rules, listed every 2 minutes, differ from the expected ones. The periodic listing finds
rules that another writer has modified or overwritten, which OpenFlow does not report. It is requested in pages of about 256 rules, as are foreign rules, and more than 1,024 meters
are read singly, so that probes are answered meanwhile. The listing of step 3 is not paged, nor are foreign rules whose cookies are equal, or agree in the bits that are tried: the lowest unused one of each byte.
