# One model of a switch

## Problem

Three classes modelled a flow table: the emulator's, `FakeSwitch` and the simulator's `SwitchTables`. Each knew one table, one label and the
controller's own kinds of rule. Owned tables, link probes and segments need several tables, packets that travel, and label stacks, so
each would have been written three times. The two test switches had no flow cache, and the emulator's was a fixed 270 ms that only
`trace --cached` used. No checker could therefore tell a confirmation that waits for the cache from one that does not.

## The interface: bytes or objects

| Option | Result |
|---|---|
| The model takes the controller's `FlowRule` | Not built. A wrong encoding would be invisible, and the emulator would lose its independent codec |
| The model has its own objects, and each test switch converts | Not built. Every new message needs a second converter |
| The model reads and writes the wire format | Chosen. The test switches encode with the controller's codec and decode the replies. A new message needs no code there, and the simulators now cover the codec |

Roles and connections stay with the three hosts. They differ on purpose: one reverses commands, one shuffles them, and one has sockets.

The strict model found four tests that had built impossible switches: rules that output to port 0, a label popped from IPv4, 3,000 foreign
rules with one match and priority, and an Open vSwitch whose ports are never live. It also showed that `IngressLast` had ignored foreign rules that
outrank a hop. That is a reported fault of the switch, so the invariant now says so.

## Lookup and memory

A lookup is a tuple space search: one hash probe per distinct set of masks in the table. All tables of a switch share one hash map, since a map per
table would cost each of 100,000 switches several empty maps. A match is two bit sets and one `long[]`. Instructions stay encoded, and are decoded for
each packet: a listing returns them unchanged, and packets are rare next to rules.

A first hash, `Arrays.hashCode`, was dropped before it ran: ports and labels are small and dense, so 31 * port + label collides for most pairs.

## The flow cache

| Option | Result |
|---|---|
| A cache of real flows | Not built. There is no traffic to fill it |
| A copy of the tables per round | Not built. A round would cost O(rules) |
| Removed rules stay in the hash, and each rule has the time at which it was cached | Chosen. A lookup by the cache is the same probe with another test |

Rounds are computed when the switch is next touched, so they need no timer; 20,000 writes/s over 8 hops would otherwise set 160,000 timers a second.
A switch has a timer only while it has a rule with a timeout.

Two expiries of a sentinel took these medians on Open vSwitch 3.1 with one revalidator. A round of max(5.5 ms, 3 µs per flow) is no faster:

| Cached flows | Measured ms | Model ms |
|---|---|---|
| 100 | 11 | 11 |
| 1,100 | 11 | 11 |
| 10,100 | 59 | 61 |
| 60,100 | 340 | 361 |

The model has no main loop, so it does not show why the first step of the evidence (a deletion's `FLOW_REMOVED`) is needed. It does show that one
expiry is not enough: a change that arrives during a round is not in that round.

Only the first switch of a trace uses its cache. A new path has new labels, for which a later switch has cached nothing, and for an old path the
current tables are the worst case.

## Catching an early confirmation

A sampled trace would have to fall into the few milliseconds between the reply and the end of the round. Each trace instead carries the time at which the
cache took its ingress rule, and `check` compares that with the first `INSTALLED` reply, so any later trace is evidence. In the simulator,
`InstalledDelivery` traces at the reply itself; `SeededBugTest` has the bug.

## Port counters

The old traffic model followed rules with an exact port and label, which segments lack. Now a flow is a link and its upper two labels, and one
packet per changed flow runs through the pipeline. To find the flows of a changed rule, each tick scans the keys of that switch's flows; an index by
label would have added a list per flow.

## Test views

`FakeSwitch.rules` and its siblings are views of the model. The first version rebuilt a map for each `get`, and `MonitoringTest` went from 32 to 108 s.
The views now look keys up directly.
