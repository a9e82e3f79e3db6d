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
