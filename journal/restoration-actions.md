# One action per record, without deadlock recovery

## Problem

A full table was discovered only after the commit. Restoration then had to find out whether a reservation's own old rules blocked its new
ones. That took six predicates (`isDeadlocked`, `mayBlockOwnPath`, `findReturnPath`, `awaitsDestination`, `needsTeardown`,
`isBlockedByOwnRules`), reports from the owner of the ingress, and a way back to an earlier path. Each fix had added a case, and three bugs
remained: [OUTAGE-57](bugs/OUTAGE-57-lost-rule-deadlocks-refused-move.md), [MINOR-17](bugs/MINOR-17-teardown-is-not-withdrawn.md) and
[MINOR-24](bugs/MINOR-24-full-tables-repeat-teardowns.md). Their common cause: the decision depended on what one controller had seen of a switch,
which the leader could not check.

## Options

| Option | Result |
|---|---|
| Add the missing cases | Rejected: each needs another fact from the ingress, and none can be checked at the commit |
| Book table entries, and treat every refusal as a faulty switch | Not enough. A limit that nobody declared is learned from a refusal, often that of a move. The broken old path then holds the entry that the new one needs at the destination, for good |
| The same, plus one eviction rule on replicated state | Chosen |

A record is evicted if its current path is unconfirmed and crosses a switch that is booked beyond its limit, and each earlier path is broken
or in the same position. The leader checks the first half again, so a proposal that is delayed until the table has room has no effect.
The origin first waits 1.5 s plus the flow cache lag, since the switch may have accepted this rule and refused another. A record with one path
is never evicted, and a second path needs free entries, so it cannot alternate.

What was given up: a refused move no longer returns to its old path by a renewal. If a transit switch refuses, an ordinary search finds
the old route again. If the destination refuses within its limit, both paths stay booked, and the old one forwards, until it accepts.

## The reason of a DOWN record

A failed search says only that no path fits. A second search without capacities tells `NO_PATH` from `NO_CAPACITY`; it is skipped if the
first met no full or uncertain link, or if the blocking links are known already.

The first plan was to change the reason only after a search without any uncertain link. A switch can be unreachable for days, though, and
would have kept an outdated `NO_CAPACITY` for as long. Only a stale link now counts as unknown, so a short stale view does not rewrite the
reasons of all `DOWN` records twice.

A new reason is an operation of its own. `MARK_DOWN` again would have needed a confirmation from the ingress, for a change that no rule
reflects. The first version also kept the revision, so as not to fail writes with `expected_revision`. That was wrong: the simulator's
`MonotonicRevisions` holds that a revision has one content, which clients that compare revisions rely on, and it failed in about a tenth
of the seeds. A new reason now has a new revision, to which a confirmed leg's confirmation carries over.

## Candidates in place of scans

The scanner used to keep, per share, whether links or the inventory had to be checked, and then read every record of the share. It now
keeps one bit per slot. A failure sets the bits of the records on its link, and a scan clears a bit when the record has no action. A
`DOWN` record is a candidate that never clears, which replaced a separate set.

One wrong guess: when the view has lost track of which links failed, checking all links seemed to be enough. The old code also scanned at
once in that case, and `PathChoiceTest.dampedLinkIsTheLastResort` showed that retries of `DOWN` records then came up to 60 ms later.

## As built at commit 9f978fd3

### Reservation rules

- **Admission.** The leader [decides](../docs/architecture.md#the-path-of-a-write) each proposal once, against its own copy of the state, which includes the uncommitted
  tail of the log. It books the first candidate path that fits, accepts a refusal only if the links that caused it are still full, and
  otherwise searches again. Refusals and repeated outcomes are decisions too. A `revision` is the sequence number of its decision.
- **Scheduling.** One class, `runtime/WorkScheduler.java`, feeds the search pools, admission, and the state thread's reads and scans. Its order is
  confirmations, releases, restorations, retries and new requests, which keep a guaranteed share. Each queue
  [sheds by its own delay](work-scheduler.md#overload). `runtime/InFlightWindow.java` keeps an excess in that queue, and so out of the log and the switch connections.
- **Lost proposals.** `runtime/ProposalTracker.java` has a proposal sent again after a change of leader, or when it is overdue.
- **Path choice.** A search takes the path of minimum delay. It treats a link without a free label like a full one, and so too a transit switch that
  refuses rules, leaves a barrier unanswered or shares its dpid. A path that is not yet installed moves away from such a switch if a detour is free.
  It uses only [verified](link-probes.md#verification) links, or as the last resort of a restoration those that cannot be probed. A [damped](restoration-pacing.md#flap-damping) link is used only if no path exists without it.
- **Retries.** The state machine keeps [outcomes](request-memory.md#retries) by id, `request_id` and body: the most recent ones in a ring, and those of writes without a fence
  for 15 minutes of logged time, which is the sum of the durations that leaders measure on their monotonic clocks. A retry
  whose `retry_age_ms` reaches back beyond the ring has no effect. Each completed write also raises the fence of its id, which rejects any attempt
  whose own [fence](abandoned-writes.md#abandoned-writes) precedes that write. Switches and ports have fences too.
- **Make before break.** A new path is booked beside the old one; a shared link carries the larger booking,
  not the sum. A resize that fits its path changes only the meter. Bandwidth and labels are freed when the ingress
  switch has confirmed the change, so an unreachable ingress keeps them booked (`retiring_mbps`) until it returns,
  or until their first link is down or removed and the neighbor has closed a [gate](port-gates.md#port-gates) on it.
- **Preemption.** `reservation/admission/Preemptor.java` decides the [victims](preemption.md#priorities) first, and admits the winner once they have confirmed. Only the leader's copy of the state holds the bandwidth in between.
- **Restoration** is derived from state, so it survives any failover. A failure selects the records on its links from an index, and
  `reservation/restoration/PathHealth.java` maps each record, the bookings and the view to one action:

  | Record | Action | Without a new path |
  |---|---|---|
  | A link is down or removed, or the delay exceeds its bound | Promote a confirmed, working standby path, or else restore | `DOWN` |
  | The standby path is broken or missing | Protect, as background work | Unprotected |
  | Unconfirmed, across a switch that is unreachable, faulty or overbooked; or across a suspect link | Move | Stays |
  | Unconfirmed, beyond a switch's learned limit, and each earlier path is broken or in the same position | Evict | `DOWN`, which frees its table entries |
  | `DOWN` | Retry, as background work | Its `down_reason` is updated |

  Each live controller handles its share of the records in batches, and takes over a share that makes no progress.
  An `InFlightWindow` that grows with the number of switches limits the restorations between proposal and installation, and so the queues that new requests share with them.
  Searches take turns by failed link, so reservations without a path do not delay those of another failure.
  A controller delays a priority while a higher one is broken in any share, until that makes no progress for 300 ms.
  A failed search is remembered by its cut (`reservation/CutCache.java`), so later ones across that cut test only its links.
  `Reoptimizer.java` moves working paths: off drains, back after a repair, and to less delay if their links keep a reservation `DOWN`.
  A stale link or an unreachable switch does not move an installed path.
  The rule changes of a mass restoration can themselves make the view stale. Restoration therefore also acts on the last reports of
  live owners whose feeds are up to 2 s old: it leaves a link that they report as down, and uses one that they report as up if no path is fresh.
  The last report of a single late or released switch counts for 10 s. Only a fresh report makes a reservation `DOWN`.
- **Legs.** A record has a leg per direction and purpose (primary or standby), each with its own paths and confirmed revision, and is `INSTALLED`
  once all are confirmed. Paths of one direction share a link at their largest booking, and the directions add. A [promotion](../docs/protection.md#add-a-standby-path) exchanges the two legs of each direction.
- **Records** are indexed by link, endpoint and state (`model/ReservationIndex.java`). They are encoded in reused int arrays (`reservation/state/RecordPages.java`) and changed in that form, so applying a decision allocates memory only when the state grows.
  A new leader's copy of the state shares its pages with the replica's state until either writes to them.
- **[Events](../docs/incidents.md#find-what-broke-and-whom-it-hit)** are a function of the log: applying a decision appends them to bounded rings (`reservation/event`), which workers read without a lock.
- **Rules are [shared](../docs/architecture.md#rules)** among paths, with reference counts in the replicated state. The labels of per-hop paths are allocated cyclically per link.
- **Inventory** changes are atomic. Switches and links can be added and removed, and capacity, delay and region changed. To change a link's
  ends or a switch's `dpid`, remove it and add the new one.
  Limits and risk groups are *attributes*: a change of only those shares the graph and its routing index, and costs time in proportion to its size.
  A change that would [overbook](booked-entries.md#bookings) a link, port or table, or add a link on a reservation's `egress_port`, is refused and names the reservation.
  So is one that leaves a reservation without a path, unless it is forced: the origin plans the detours with `RestorationSimulator`, and the leader books them with the change.
