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

## As built at commit 9f978fd3

### How it works

**Feeds.** Each owner process publishes one feed: the newest report of each of its switches, under a
sequence number, and a watermark by which all of them had answered an echo, barrier or statistics request. A switch that is
280 ms late, and well behind the owner's other switches, is excluded from the watermark and becomes
stale alone. A distant switch is late only 160 ms after its round trip, so round trips up to 240 ms stay fresh, except at distant controllers ([OUTAGE-49](../docs/known-issues.md)); it ages its owner's whole feed by as much. If its round trip stays above 140 ms for 2 s, it gets extra probes, up to 2,000 a second per controller, which keep that age within 280 ms. For each switch, the report with the highest ownership epoch counts. Every replica keeps
whole feeds, still encoded, so it can serve the difference from any sequence. That one operation serves relaying, the
repair of gaps, and quorum reads and writes.

A controller that a switch has demoted keeps reporting that switch until its log names the new owner. With `partial=true`, the minority
side of a partition therefore serves every switch that it owned and still reaches, even after the majority has taken it over.

Only the log can tell whether a report of an unreachable switch comes from the current owner, and whether the inventory is current.
Each controller verifies both by a linearizable read every 200 ms. Above 12 controllers the period is 16 ms per controller, unless a read of the last 3 s
lacked `partial` or met an unreachable switch. `UNREACHABLE` is as old as that verification, so a minority lists such a switch as stale.

**Ports and conditions.** A second report per switch lists all of its ports, with their speeds and the states of the access ports, and its
conditions, such as a refused rule, each with at most 200 characters of detail. It is sent only when it changes, so link events do not repeat it.
Any controller reads it through `SwitchStateTable`, for path searches, a reservation's `faults` and the status.

**Relays.** The controller with the highest id in each region, unless it is degraded, collects its region's feeds, exchanges them
with the other relays, and passes all feeds to its region. A change is sent at once unless another was
sent in the last 8 ms; heartbeats go every 16 ms. After 5 missed heartbeats, each subscriber moves to
the next controller of that region. A read that finds a live owner's feed stale asks that owner directly.

If the relays stop delivering a member's feed, as in a partial partition, a controller fetches it whenever it is 280 ms old: from its owner, or else from any peer that has it.
One such request is outstanding at a time. After four failures, they go 4 times a second.
A peer that supplies the feed of an unreachable owner then keeps pushing it. Each hop adds its round trip to the age, so two hops of 140 ms stay fresh.

Load is then read through a peer that reaches the owner.

A reply that has aged past 400 ms while it waited for its encoder, as in a burst of reads, is read again for up to 10 s.
A read or watch without `partial` waits up to 500 ms for the owners' first reports of a new link.

**Ages.** Every message echoes the last timestamp that its sender received from the receiver, and states
ages as of that receipt. The receiver subtracts them from its own echoed timestamp, so clocks are never
compared, and delays, pauses and clock steps can only increase an age. The one assumption is that no
clock's rate is off by more than 0.5%.

**Sessions.** A token holds one sequence number per feed. A replica that is behind waits for it. A
position that never arrives, because its owner died or is partitioned, delays the reads that send it until 500 ms after the first, as does a load position of another owner of a switch. It is
then dropped: from then on, any reply within the age bound is newer.
