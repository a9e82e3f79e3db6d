# Switches that answer, but wrongly

## Two switches with one dpid

**Problem.** A further connection with a known dpid was taken for the same switch behind a shared address, and the oldest connection got the rules.

| Evidence | Why it is not enough |
|---|---|
| Remote address | One switch has several behind a load balancer, and two bridges of one host share one |
| Hardware addresses of the ports | A cloned machine has the same ones. A restarted switch may have new ones while its old connection is still half-open |
| Generation | It differs only after one of the two is fenced, and is equal again if both were fenced in one epoch |

The fingerprint combines the last two. The owner reads it before and after the other connection does, which excludes restarts and port changes. Standbys
compare only the generation with the epoch, so a healthy network pays one role query per connection and epoch.

Continuing with the switch that came first would keep the service up, but that one may be the wrong one, and then every `INSTALLED` is false.
Neither is programmed. On Open vSwitch a second bridge was reported after 0.1 s and got no rule, also while the first reconnected; reservations
worked again 10.2 s after its removal. Two switches with equal hardware addresses that were both fenced in one epoch, at different times, are not told apart.

## Refusals

A refusal used to end with the refused command. Once paths avoid such a switch, that command disappears at once, and the switch would attract
the next path. A fixed penalty is either too short for a full table or too long for a repaired one. Repeating the refused rule would let one
reservation's invalid port close the switch for good. A neutral probe rule has neither fault: with `flow_limit=0` removed, the problem ended after 2.1 s.
It does not test a push or a pop, so a switch that refuses only those is tried again by later paths.

## Barriers

Replies were matched only against the oldest batch, so one lost barrier blocked all later ones. Taking a later reply for both would be wrong if
the commands were lost too, so the tables are listed again. Closing the connection is the last step, because it moves the switch to another owner. My first version
forgot the condition there, which would have let a switch without barrier replies attract paths for 4 s of every 6. A new owner now inherits the published conditions.

## Slow switches

The barrier timeout allows 5 ms per command, and a new connection sent 256 commands at once. In virtual time, with 300 new reservations at one ingress, a healthy switch
at 50 or 5 commands/s was reported if it answered echoes meanwhile, and unreachable if it did not. At 5 commands/s the next connection failed in the same way.

| Option | Result |
|---|---|
| Allow 200 ms per command | A lost barrier after 256 commands would be noticed only after 52 s |
| Shrink the window after a timeout | Each connection and each owner first raises one false alarm |
| Lower the initial and minimum window | The window grows only below 100 ms, so a distant fast switch would stay at the minimum |
| Cap the window at what the measured rate executes in 800 ms, starting at 4 | Chosen: no report and no reconnection at 5, 50 or 2,000 commands/s |

The cap costs a round trip if the first burst of a connection exceeds 4 commands, and more at a distance: at 70 ms it grows elevenfold per round trip. One command answered in 3 ms lifts it above 256.
A switch that becomes slow after fast batches still loses its connection once.

## Foreign rules

OpenFlow 1.3 does not announce an added rule. Listing 1.8 million rules every 5 s would cost each of 48 controllers about 8 Mbit/s (an estimate), and the
listing every 2 minutes is too late. Two aggregate counts, with and without our cookie, cost four short messages, and their difference does not depend on our own
writes. On Open vSwitch a foreign rule was reported after 3.1 s.

## As built at commit 9f978fd3

### Two switches with one dpid

Nothing tells which of two such switches the inventory means, so neither is programmed. The switch counts as unreachable: its
rules stay and forward, no new path uses it, and no change on it is confirmed. This ends 10 s after one of the two has disconnected, which covers the
8 s that Open vSwitch may wait before it reconnects.

All connections of one switch report the same generation and the same hardware addresses of its ports, and a port's duration rises from one read to the next. A difference counts only if the owner got no port status during the comparison, which is otherwise repeated. The owner compares its own connections
with one dpid before step 3, and whenever another one opens. Standbys check every second that their connections report the epoch as their generation,
and otherwise ask the owner for a comparison. They are also compared when either end has reconnected within an epoch; an owner compares 8 reconnected standbys at a time, about 125 per second at a round trip of 60 ms. A switch that is the only one connected with its dpid is always taken for the inventory's switch.

Before each comparison the owner writes a new *marker* as the number of empty buckets, 1 to 256, of group `0x4e514944`, and the other connection must read it, twice with different markers. That group stays on the switch, and no rule uses it;
other writers must not use its id. A switch that refuses the group is compared by the other values only.

### Liveness

| Connection | Probe | Timeout |
|---|---|---|
| Owner | Every 120 ms, rising to 200 ms from 960 to 1,600 owned switches, or up to 260 ms in a large [local cluster](../docs/local-cluster.md); the reply to a barrier, or a statistics request while the switch's load is read, replaces the echo | Unreachable after 1 s of silence, closed after 3 s. Each unanswered command adds 5 ms and a rule listing 2 s, up to 5 s |
| Standby | After 10 s of silence | Closed after 20 s |

A switch that answers probes must also answer every other request.

| Request | Timeout | Next step |
|---|---|---|
| Barrier | 1 s, plus 5 ms per command of its batch, up to 6 s | The owner sends another barrier, and lists the tables again if only that one is answered. At the second timeout paths avoid the switch, and at the sixth the connection is closed |
| Role, or a list of ports, rules or meters | 10 s without a part of the reply | The connection is closed |
| Port statistics | 10 s | The request is repeated |

A port is down if it has no carrier, is blocked, or is configured as down, `no-forward` or
`no-receive`. On Open vSwitch, and on any switch that has set `OFPPS_LIVE` since it was fenced, a port without that bit is down too, so a failed BFD
session reroutes paths.

A controller that has heard no majority for 3 s closes its standby connections and accepts no new ones, so that switches
dial controllers that can own them. It keeps the connection to each switch that it has fenced, and goes on reporting it.
A controller that has not been a member for 3 s closes all its connections, and accepts none until it is added.

Silence is counted in timer ticks, so a paused controller does not declare its switches dead.
