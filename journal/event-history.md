# The history of events

## Problem

Nothing told why a path had moved, whom a failure had hit, or who had released a reservation. The log has all of it (time, cause and actor, see
[legs.md](legs.md)), but is compacted within minutes, and a block names slots and labels, not ids and old paths. The history had to be equal on all
controllers, bounded, in snapshots, proof against one failure of 150,000 paths and against 20,000 writes/s, and cost the main job under 5%.

## Options

| Option | Result |
|---|---|
| Keep old log segments, and replay them for a query | Rejected on paper: the old path needs the state at that time, and a controller that caught up from a snapshot lacks the segments |
| The last N events in each record | Rejected on paper: every change copies its record twice, so all decisions pay for N events, and a release deletes them |
| One ring | Rejected on paper: 64 MiB last under a minute at 20,000 writes/s |
| An index by id or link | Not needed. A scan of 713,000 events takes 10 to 16 ms by id and 60 to 80 ms by switch, on a worker. An index costs a cache miss per event on every controller |
| Fixed ints, 128 to 156 bytes per event | Rejected on paper: half the history in the same memory |
| Four rings of varints by class, scanned off the state thread | Chosen. 63 bytes per event at 6.5 links per path |

## Rules that were not obvious

- **The limit must be a function of the log**, or replicas discard different events. A limit that the leader logs from the smallest heap would give small networks
  on large heaps a longer history, but needs an operation, and a new member with a small heap must load the snapshot before the limit can shrink. The limit follows the number of
  records instead, since the size of a failure does. It follows the *peak*, because releasing everything would otherwise erase the history of those releases.
  The price: a network of under 32,000 reservations keeps only the last 30,000 writes.
- **Blocks without a time have no events.** A replica that replays the log of 0.3.0 must end like one that loads its snapshot.
- **The leader's copy stores no events**, so admission pays nothing. It tracks only the peak, which the memory budget needs.
- **Preemptions share the ring of writes.** Writes cause them, so in the ring of restorations they could displace the events of a failure.
- **Confirmations have no event.** They would double the count. The invariant is one event per revision.
- **`LINK_FAILED` is derived, and mutable.** Link states are not in the log; the first restoration that names a link creates the event, and later ones count in it.
  It outlasts the events of its reservations. Its page is copied on write if a capture refers to it; all other bytes are only appended. When a switch fails, a path counts only for its
  first failed link, so the filter by link tests the old path too.
- **Tokens are in the ownership class**, but their events are in the reservation class. That is deterministic because one log orders both, and a snapshot has both at one index.
  An event stores 8 bytes of its actor's hash, and the name of a revoked token comes from the token events.
- **A page is reused only while no capture is open.** Captures are weak references, since the log can drop a snapshot without closing it.

## Cost

`StateScaling.java 30000 200000 clos` with `-Devents=true`, on a host with a load average of 35 to 45 on 32 cores. Separate runs differ by 30% there (4.6 to 7.0 us per write),
so one process applies the same blocks to two replicas in alternation, one of them without times. Cells are the added CPU time of applying, per run.

| Variant | Write with its confirmation | Move with its confirmation |
|---|---|---|
| Control: both replicas have events | -2.0, -0.5% | -3.8, -3.4% |
| First version: varint links, the paths found again for each use | 5.2, 3.6, 4.2% | 11.0, 6.7, 12.4% |
| Paths found once, 3-byte links, one lookup of the failure (kept) | 6.0, 5.2, 7.3, 4.2, 5.7% | 4.8, 8.3, 5.5, 7.2, 4.9% |
| That, and a reused page zeroed to load it into the cache | 6.0, 4.0% | 6.5, 8.8% |

The three changes were measured only together. They helped moves, and did nothing or a little harm for writes. My guess that cold pages were the cost was wrong: zeroing gained nothing.
With the control's bias, an event costs 0.3 to 0.5 us: about 7% of applying a write and 10% of applying a move. That misses 5% of this one step. The main job's serial cost per moved
path, on the admission and state threads, is 19 to 24 us, of which it is about 2%. No cluster was timed with and without events.

A capture takes the state thread 0.3 to 0.5 ms at that size. Full rings add 45 MB to its snapshot, which then has 86 MiB.

## As built at commit 9f978fd3

### Retention

An event displaces only the oldest events of its own class. `discarded_until` in a reply is the time up to which matching events may be missing.
To keep them longer, poll with `since` and deduplicate by `number`.

| Class | Size, by the highest number of reservations so far | Typical events |
|---|---|---|
| Inventory, drains, tokens and tenants | 1 MiB | 15,000 |
| `LINK_FAILED` | 1 MiB | 30,000 |
| Restorations and other moves by the controllers | 160 bytes per reservation, from 2 to 64 MiB | 25,000 to 900,000 |
| Applications' writes, and preemptions | 64 bytes per reservation, from 2 to 32 MiB | 30,000 to 500,000 |

These sizes count twice in the [size of the cluster state](state-limit.md#size-of-the-cluster-state).
An event costs each controller 0.3 to 0.5 µs, and a query scans 700,000 of them in 10 to 80 ms on a worker thread ([method](#cost)).
