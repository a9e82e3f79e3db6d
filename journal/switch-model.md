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
`InstalledDelivery` traces at the reply itself; `SeededBugTest` has the bug. With `flow_cache_lag_ms` 0, 10,000 extra flows and a controller that
only waits for that lag, `check` flagged 566 of 960 traces, but caught a lost packet in only 1 of 2,940. With the default lag it flagged none of 29,951.

## Port counters

The old traffic model followed rules with an exact port and label, which segments lack. Now a flow is a link and its upper two labels, and one
packet per changed flow runs through the pipeline. To find the flows of a changed rule, each tick scans the keys of that switch's flows; an index by
label would have added a list per flow.

## Cost

Whole builds, 3 controllers and one emulator on 4 cores of a shared machine, `--rule-limit 2000`, and the busiest switch fails. CPU is the emulator's during
`bench`. Each figure is one run, and only the runs with 600 switches alternated.

| Network | Build | CPU s | Live heap MB | Restored p50 / p99 ms |
|---|---|---|---|---|
| 600 switches, 8,000 reservations | 0.3.0 | 10.5, 11.2 | 43 | 1,028 / 1,413; 1,085 / 1,612 |
| | The model, with static rules and probes | 11.3, 10.5 | 47 | 1,090 / 1,606; 1,355 / 1,928 |
| 2,000 switches, 20,000 reservations, 137,000 rules, a history | 0.3.0 | 28.6 | 94 | 2,061 / 3,199 |
| | The commit before the model | 27.9 | 94 | 2,138 / 3,578 |
| | The first model, under a profiler | 38.0 | 99 | 4,016 / 5,751; 1,848 paths repaired first |
| | With distinct labels and static rules | 32.9 | 98 | 2,746 / 5,239 |
| | With probes and the two changes below | 33.3 | 105 | 2,191 / 5,693; 422 repaired first |

The guess that scanning a switch's flows is cheap was wrong: the traffic model had 27% of the Java samples, because a changed label rerouted its flows on
every link of the switch. A rule with a port and a label now names its one flow, unless the switch has seen a stack. A lookup also skips subtables by
ethertype and priority. The two were not measured apart.

The tail of the larger run is unexplained. It saturates the 4 cores, and the rule limit carries over only 5 ms of permits, so a slower event loop
lowers the rate of the busiest switch. That is a guess; it needs a run with spare cores. [A later measurement](emulator-cost.md) confirmed it.

## Test views

`FakeSwitch.rules` and its siblings are views of the model. The first version rebuilt a map for each `get`, and `MonitoringTest` went from 32 to 108 s.
The views now look keys up directly.

## As built at commit 9f978fd3

### The emulated switch

The switch describes itself as Open vSwitch 3.5.0, and behaves like its kernel datapath, set up as in the [deployment guide](../docs/deployment.md). A plain switch refuses the Nicira actions, and has
a flow cache only with `--extra-flows`. The tables, the cache and the cables are the module `switchmodel`, which the [simulators](../docs/testing.md#simulators) use too.

| Area | Behavior |
|---|---|
| Connections | Two controllers of its region and one of the nearest other. If at most one is connected for 1 s, or all are silent for 2 s, it also tries the others in turn. It reconnects 1 s after a close. An idle connection is probed after 5 s and closed after 10 s |
| Roles | As Open vSwitch: a lower generation is refused and an equal one accepted, a demoted master gets the role-status message, and a new connection may write. The set-async masks apply |
| Matches | In 254 tables: `in_port`, `eth_type`, `ip_proto` and the MPLS label, traffic class and bottom of stack; with masks, Ethernet and IPv4 addresses, `vlan_vid` and `metadata` |
| Instructions | Meter, apply-actions, write-metadata and goto-table. The actions push and pop up to three labels and one VLAN tag; set Ethernet addresses, the tag, the label's fields and the queue; and output to a port, `IN_PORT`, `LOCAL`, `CONTROLLER`, `NORMAL` or a group. The Nicira actions clear `in_port`, and save, clear and restore a tag. Anything else gets an OpenFlow error |
| Groups | All, indirect and fast-failover, without chains. A select group takes its first bucket |
| Packets | A packet-out crosses the cable after the link's delay, and runs through the far switch's tables, also in another process. Meters do not limit these packets. `LOCAL` and `NORMAL` discard them |
| Flow cache | A change reaches active flows at the end of the first revalidation round that starts after it. A round takes 3 µs per rule and extra flow, and at least 5.5 ms. Meters change at once |
| Timeouts | A rule expires only at the end of a round; without changes, one starts every 500 ms. An overwritten rule keeps its idle time. Traces do not reset it |
| Meters | Up to 199,999, each with one drop band in kbit/s. The default burst is one second of the rate. Deleting a meter deletes its rules |
| Ports | LOCAL, the link ports of the topology, and as access ports all other numbers from 1 to 64. Port numbers end at 65,279. A link port reports its capacity as its speed, and an access port that of the fastest link, at least 10,000 Mbit/s |
| Port counters | Each rule with a meter offers the meter's rate, and the pipelines forward it by its labels. Rates advance every 200 ms, by one process at a time, and seconds later after many changes on a busy machine. Rules and access ports have no counters |
| Rule limit | Optional, per switch, for rule, group and meter changes. Every request but an echo waits behind the delayed changes. A busy emulator answers later, but keeps the rate |
| Switch failure | Connections close and the neighbors' ports go down. The switch returns without rules, meters, counters or generation |
| Event logs | Port events, role changes, accepted commands and ingress rule changes; the last 1,048,576 of each per process. A reader learns how many it missed |

[`emulator.proto`](../emulator/src/main/protobuf/emulator.proto) defines the control service.
