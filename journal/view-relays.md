# Spreading 40,000 topology events per second

## Problem

Every event must reach 48 controllers within 75 ms. On one machine a TCP message costs about 15 us, so the
whole cluster can afford about 20,000 view messages/s. Direct fan-out has 2,256 directed pairs: at one message
per 40 ms, the most that the latency allows, that is 56,000 messages/s. One relay per region has 136 pairs.

## Options

`EventStormTest`, 48 controllers, reference round-trip times, simulated time without processing cost, one seed.

| Spacing of changes | Heartbeat | Visible everywhere, p99 | Age, p99 | Messages/s in the storm | Idle |
|---|---|---|---|---|---|
| 4 ms | 16 ms | 46 ms | 263 ms | 33,334 | 8,542 |
| **8 ms** | **16 ms** | 55 ms | 282 ms | 16,984 | 8,542 |
| 16 ms | 16 ms | 79 ms | 332 ms | 8,500 | 8,542 |
| 8 ms | 32 ms | 56 ms | 298 ms | 16,970 | 4,326 |
| 8 ms, with W fixed at 25 | 16 ms | 56 ms | 279 ms | 40,554 | 8,542 |

8 ms is the only spacing that meets all three budgets. The spacing is a rate limit and not a timer, so an
isolated link failure waits nowhere. A 32 ms heartbeat halves the idle cost, but adds up to 48 ms to idle
ages and doubles the time to detect a dead relay.

## Dead relays

The cluster's failure detector takes 700 ms, and an age of 280 ms leaves only about 200 ms. Subscribers therefore
judge their relay by its heartbeats, and choose for themselves. There is no election: any controller serves
whoever subscribes, so a false suspicion costs a few messages. The first message of a subscription carries the
subscriber's cursors, which saves a round trip of gap repair that would not fit.

## The unit of coalescing

A report describes a whole switch, one byte per port, instead of one port. It makes a takeover, a restart and a
port change the same message, and a spine with many flapping ports one report per batch. Ports are identified by
their position in the inventory, which only grows, so a replica can store reports for links that it does not have yet.
