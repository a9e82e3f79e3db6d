# Memory at 100,000 switches and a million reservations

## Problem

The budget refused that size in a heap of 4 GiB: it counted 977 MiB for the inventory and 3,300 bytes per reservation, against 2,781 MiB.

## Measurement

Live heap by class (`jcmd GC.class_histogram`) of three controllers with 3,000 switches and 1,300,000 reservations, G1, before the event history existed:

| Part | Follower with 408,000 ingress rules | Leader with 437,000 |
|---|---|---|
| `int[]` and `long[]`: record pages, indexes, request history | 490 MiB | 908 MiB |
| Everything else, nearly all of it ingress entries | 453 MiB | 486 MiB |
| Resident memory | 1.7 GiB | 2.2 GiB |

A record takes 320 bytes in each copy of the state. An ingress rule takes 1,100 bytes on its owner alone, in 30 objects: the decoded record, two `FlowMatch`, the entry, the meter, and a tree of actions.
Transit rules are shared, and negligible. So the estimates were not too high: a controller that owns all switches, lists their tables and loads a snapshot does need about 2,100 bytes.

## Options

- **Smaller ingress entries.** Even at half the size, two states, the rules and a listing would not fit, and the inventory's 6 KiB per switch would remain.
- **Count no rules**, since `TableRotation` loads tables in turn when they do not fit. A cluster of three would then be in that slow mode after one failure.
- **Count a share of the rules** (chosen). [state-limit.md](state-limit.md) rejected an even share, because a controller that ran out of memory would pass its switches to the next.
  `TableRotation` came later, and turns that case into a delay. The share is eight times the even one: with 48 members, a controller can own a whole region of the eight and a third of another.
  Up to eight members the limit is unchanged.

The rotation's own limit ignored the records of other owners' switches, and counted the replicated part of its own. It now subtracts the replicated state.

With the 196 MiB of the event history, 48 heaps of 3 GiB are at the edge by calculation, and 24 of 4 GiB have room. On 48 machines at the national size, controllers had 2.1 to 2.7 GiB resident.

The limit falls when members leave. A state above it keeps its paths, as after a reduction of the heap.
