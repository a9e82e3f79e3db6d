# WRONG-750: a restore promises bandwidth on which an unconnected source still sends (partly fixed)

**Found by** an independent model tester of the operator's tools.

**How it showed.** A reservation grew from 10 to 900 Mbit/s after the backup. While its source had not connected to the restored cluster, a new one of 900 was admitted on the same link of 1,000.

**Cause.** The restored state has the backup's bookings, and transit switches keep its rules. Only a new reservation's own source must have been listed.

**First fix.** The leader bounds what the unlisted switches can send on each link, and admits reserves, resizes and planned moves only beside that. This caused [OUTAGE-871](OUTAGE-871-unconnected-switch-blocks-writes.md), and left all other paths uncovered.

**Second fix.** The neighbors of an unlisted switch meter it, as far as the bookings need. See [traffic of a lost history](../lost-traffic.md) for the options, and for why none is free.

| Other place | Result |
|---|---|
| Lost reservations that share segments with restored ones | Covered, since the bound follows the rules and not the records |
| `accept-disks`, and a return to old directories | Covered from cluster version 5 |
| A restoration or a [preemption victim](WRONG-830-victim-detour-ignores-lost-traffic.md) without another route, a new standby path, the detours of a removal, and the backup's own paths | Covered once the limit is installed, which they do not wait for |
| Per-hop paths, a neighbor without a free meter, and more than 64 entry links | Open. Only reserves, resizes and planned moves avoid that traffic |
| The lowest limit, if the lost history has moved the source's bookings toward one link | Open, and lasting. A tester of restores found it |
| The last free meters, and a raised capacity | [WRONG-875](WRONG-875-reserve-removes-traffic-limit.md), [WRONG-876](WRONG-876-restore-ignores-raised-capacity.md) |
| A restore keeps the backup's `CLOSED` gates | Refuted. It runs the same function as `accept-disks`, which makes them `CLOSING` |
| A drain counts only the backup's paths | [WRONG-870](WRONG-870-drain-ignores-moved-paths.md) |

**Tests.** `LostTrafficTest` and `RandomHistoryBreakTest`.

**Cost.** A log operation, and a meter per limited link. A write that needed a limit took 0.63 s on Open vSwitch.

**Expected failures.** `LostTrafficTest.restorationPrecedesTheLimitThatItNeeds` and `lowestLimitPassesBandwidthThatIsBookedTowardAnotherLink`.
