# The limit on reservations and inventory

## Problem

Nothing bounded the replicated state. All replicas apply the same log, so they exhausted their heaps together, and again
after a restart.

## Measurement

One controller that owned 300 switches retained about 1,250 bytes per reservation at 300,000 reservations of 4.3 hops,
about 135 of them per hop. Most of that is rule tables, not records. A snapshot is loaded beside the old state, and a
takeover reads the switches' tables beside the expected ones, so the estimates in `StateSize` are about twice those figures.

Two clusters of three were filled to the limit, and two controllers of each were drained. The third then got a full request
history and 400 unread pages, was paused during at least 600,000 writes, and was killed and restarted. Neither ran out of memory.

| Heap | Reservations | Largest heap after a full collection |
|---|---|---|
| 256 MiB, serial collector | 34,878 | 203 MiB |
| 768 MiB, G1 | 131,306, with matches and ids of about 115 characters | 421 MiB |

## Options

- **A constant** of over 2,000,000 does not protect a small heap.
- **The measured free heap** varies with the collector, and says nothing about the next takeover.
- **An even share of the switches** would allow several times more. But drains, regions and the order of a restart can give
  one controller all switches, and its exit would pass them to the next.
- **A refusal by the controller that receives the call** lags the log and cannot settle an earlier attempt.

The chosen design sends the limit with each reserve, as a record count. The state machine only compares two integers, so
replicas with different heaps agree, old entries replay unchanged, and the estimates can change between versions. Heap
sizes travel as peer messages and are not logged. A member that stays down across a restart of all others is therefore
unknown until it returns, and may then need a larger heap.

## The leader's second copy

The measurement above predates admission's copy of the state, and set aside a fixed 128 MiB. Once every page has been copied,
a leader holds 29 MiB more `long` arrays than a follower, nearly all of them the second request history.

Three controllers with 256 MiB and G1 were filled to the limit, and the leader owned all 300 switches. They got 12,000 writes/s
for 130 s on a busy machine. In the second half the leader was paused for 28 s, and the next leader was killed and restarted.
Each row is one run, and describes the first leader.

| Fixed part | Reservations | Idle heap | Largest heap after a full collection | Full collections |
|---|---|---|---|---|
| 128 MiB | 34,100 | 183 MiB | 244 MiB | 39 |
| **192 MiB** | 16,500 | 154 MiB | 214 MiB | 5 |

No controller ran out of memory. But 12 MiB were left in the first row, and unread large replies, which these runs lacked, may
take 32 MiB. I expected that adding the history's 32 MiB would suffice. The peak, however, is 60 MiB above the idle heap in both
rows, and interpolating between them gives 229 MiB for that option.

The estimate per reservation is unchanged. It already allows for a second set of records while a snapshot is loaded, which a
leader never does, and admission drops its copy when the leadership ends. The limit falls by 3% at 2 GiB and by 1% at 8 GiB.

## As built at commit 9f978fd3

### Size of the cluster state

Every controller holds all reservations, and may have to own eight times its even share of the switches: all, with up to 8 members. The cluster limits its
state to what the **smallest heap** among its members holds in that case, snapshots included. A member that is down
counts with its last known heap until it is removed.

| Smallest heap | Reservations of 5 hops, in a small network | With 30,000 switches and 120,000 links |
|---|---|---|
| 256 MiB | 12,000 | The inventory does not fit |
| 2 GiB | 410,000 | 320,000 |
| 8 GiB, the default on a host with 16 GiB | 2,000,000 | 1,900,000 |
| 16 GiB, as in a local cluster | 4,200,000 | 4,100,000 |

The state may use three quarters of the heap between 192 MiB and 31 GiB, after a sixteenth of it, at most 195 MiB, for the [memory of requests](request-memory.md#retries). A switch counts as 6 KiB and a link as 1 KiB,
also after their removal. A reservation counts as 1,300 bytes, plus 280 per hop, 8 per character of its id and 400 for a
`match`. With N members above 8, about 70% of these sizes count only by 8/N, so 24 heaps of 4 GiB hold 100,000 switches, 400,000 links and a million reservations. A `DOWN` one counts with its last path, and a released one until its ingress switch has confirmed the release. No inventory may exceed 1,000,000
switches or 4,000,000 links.

At the limit, a new reservation or an addition to the inventory gets `NO_CAPACITY`, with a message that names the limit
and the controller. Releases continue, and so do resizes and restorations that need no longer path. Longer paths may fill a further eighth of
that part of the heap. Beyond it, such a resize gets `NO_CAPACITY`, and a failed reservation is `DOWN` until its path fits. From 90% of the limit,
rerouted reservations move to a path with fewer hops once that is the path of minimum delay.

Data above the limit still opens, and keeps its paths. An owner whose rules exceed its heap programs its switches in turn, so changes take
several seconds and `switches_reconciled_here` stays low. To raise the limit, restart the controllers one at a time with a larger heap, such as `NETQUORUM_JAVA_OPTIONS=-Xmx16g`. The metric
`netquorum_reservation_limit` has the current limit, and `status` reports a problem from 90% of it.
