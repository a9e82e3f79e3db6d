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
