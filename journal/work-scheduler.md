# One scheduler instead of limiters, windows and budgets

## Problem

Three adaptive limiters, a search scheduler, a restoration window and two time budgets each decided when work may start, and two of them
read the host's load. A limiter refused at once above its limit, so the backlog of an election or a cold JVM could be refused although
the cluster would have completed it a moment later. Elections needed an exemption, and stalls a rule of their own.

## Design

`WorkScheduler` queues the excess by class and client, and sheds by the time in its queue. That alone does nothing when the
bottleneck is the log or a switch, since work would leave the queue at once. `InFlightWindow` therefore keeps it there.

| Option | Result |
|---|---|
| Shed after a short delay, as CoDel does | Not built. After a gap of 0.5 s at 90% of the capacity, the queue needs 4.5 s to drain, and would shed for most of that time |
| Always shed after 2 s | Not built. Every write of a lasting overload would wait 2 s |
| 2 s, falling to 250 ms while shedding continues | A server with a capacity of 400/s settled at 1,080 ms under 1,200/s, where the old limiter kept 900 ms |
| **2 s, falling to 63 ms** | Chosen: that case keeps 900 ms after 8 s. A server with 4,000/s settles more slowly, in 8 to 15 s |
| Window = base + completions of the last 500 ms | Built first; see below |
| **The same, times 6 unless most recent items were late** | Chosen |

## The first window was wrong

I expected Little's law alone to suffice, with a base of 24,576 for restoration so that one round trip restores a spine's paths.
A run with two failures of the busiest switch, each repaired after 5 s, was much worse than the old code. I changed two things together, so their
separate effects are unknown. The window limited the *mean* latency, so the writes through the one remaining spine throttled all others. And the
large base never shrank, so restorations kept arriving at switches that were already late.

Five controllers, 3,000 switches, 100,000 reservations, 2,000 writes/s. The host was heavily oversubscribed (32 cores), and there is one run per row, in
this order. Only large differences count, and the first row also had a higher load than the second.

| Variant | Load average | Affected | Restored before the repair | Restored p50, ms | New requests: installed p99, ms | Failed requests |
|---|---:|---:|---:|---:|---:|---:|
| First window | 122 | 67,410 | 13,915 | 3,973 | 8,774 | 1,346 |
| Old code | 83 | 77,658 | 50,259 | 2,562 | 4,563 | 0 |
| Chosen window | 134 | 74,580 | 63,124 | 1,836 | 2,036 | 0 |
| Old code | 96 | 78,374 | 70,180 | 2,046 | 2,282 | 0 |

The build of the third row also had unrelated changes to consensus. These runs show no clear difference between it and the old code.

## Overload

In virtual time (`LoadSheddingTest`, a FIFO server), goodput equals the capacity at twice and ten times that load, and latency settles below 900 ms.
The larger window delays the first refusal: with a warm-up of 10 s, the slowest call of one case still took 1,110 ms, so the test now measures after 15 s.

The same local cluster, at a load average of about 100, completed 17,000 writes/s of 30,000 offered, and then 24,100 of 60,000. The benchmark sent only about
29,000/s in the second run. Of over 350,000 failed requests, 16 had an unknown outcome. Capacity varied too much to measure a ceiling.

## Lost proposals

`ProposalTracker` applies the rule that writes had (overtaken, or no progress) to confirmations, restorations, inventory chunks and ownership too. It
does so per class, since the leader reorders classes. It polls its proposers, because a confirmation has no result that could be reported to it.

## As built at commit 9f978fd3

### Overload

A controller starts writes as fast as the cluster completes them, and queues the rest. A burst or an election therefore delays
writes instead of failing them. A queued call gets `OVERLOADED`, and has no effect, in these cases:

| Case | When the call is refused |
|---|---|
| The queue has not been overloaded | After waiting 2 s |
| The queue keeps refusing calls | After a wait that falls to 63 ms within 4 s. It is 2 s again after one second without a refusal |
| The client has filled its share of the queue | At once |

Reserves and resizes share one queue. Releases have their own and go first, and `GetReservation` has a third. Within a queue clients
take turns, so only the busiest ones wait. Restoration goes before reserves and resizes, which keep at least a quarter of the turns.
The leader queues the writes of all controllers by the same rules.

The writes that a controller has started from one queue are limited to those that it completed in the last 500 ms, plus its share of 2,048, which is at least 128.
While most writes take over 400 ms, that share is at most three times those completions, and at least an eighth of itself. Otherwise writes that a later one
has overtaken do not count, up to six times the limit, and an idle controller starts six shares at once.
A write counts until it is installed, even if its reply waited only for `COMMITTED`. One that changes nothing, such as a repeated `PUT`, does not count while an earlier one is being installed.
No write counts while it waits for an
unreachable switch or for a long search. After 250 ms, the resizes that wait only for the meters of one switch count as one, and so do its releases.
Writes that wait for a switch that installs no rules do not count, but such reserves count against that switch. Once those of one connection reach that share of 2,048,
its reserves that begin or end there get `OVERLOADED`; other clients share a quarter more. For a switch with a [backlog](../docs/incidents.md#problems-in-status), that limit is an eighth, and applies to the reserves that cross it too, which take no detour.

After `OVERLOADED`, back off, and limit the share of calls that are retried, as the Java client does.
