# WRONG-750: a restore promises bandwidth on which an unconnected source still sends (partly fixed)

**Found by** an independent model tester of the operator's tools.

**How it showed.** A reservation grew from 10 to 900 Mbit/s after the backup. While its source had not connected to the restored cluster, a new one of 900 was admitted on the same link of 1,000.

**Cause.** The restored state has the backup's bookings, and transit switches keep its rules. Only a new reservation's own source must have been listed.

**Fix.** The leader bounds what the unlisted switches can send on each link, and admits reserves, resizes and planned moves only beside that. See [traffic of a lost history](../lost-traffic.md) for the options, and for why none is free.

| Other place | Result |
|---|---|
| Lost reservations that share segments with restored ones | Covered, since the bound follows the rules and not the records |
| `accept-disks`, and a return to old directories | Covered from cluster version 5 |
| A restoration or a [preemption victim](WRONG-830-victim-detour-ignores-lost-traffic.md) without another route, a new standby path, the detours of a removal, and the backup's own paths | Open. Most could only stay down instead |

**Tests.** `LostTrafficTest`. The tester's script on Open vSwitch now gets `OVERLOADED`, and loses no packet.

**Cost.** Writes behind a cabled switch that has not connected since the break can get `OVERLOADED`.

**Expected failure.** `LostTrafficTest.brokenPathWithoutAnotherRouteIsRestoredBesideLostTraffic`.
