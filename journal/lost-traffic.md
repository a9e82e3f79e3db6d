# Traffic of a lost history

**Problem.** After a restore, `accept-disks` or a return to old directories, a switch that has not connected keeps the rules and meters of the lost history. The restored bookings do not show that traffic,
so its bandwidth was promised again ([WRONG-750](bugs/WRONG-750-restore-overbooks-link.md)). And transit switches deleted the rules onto which its reservations had moved ([OUTAGE-751](bugs/OUTAGE-751-restore-cuts-moved-path.md)).

## No design is free

Take two lost histories: in one a reservation has grown from 10 to 900 Mbit/s, in the other it has not. The restored cluster has the same state and gets the same messages in both until the source connects, and its neighbors see the same labels.
A cluster that never overbooks must therefore, in both, either limit the source's traffic or withhold bandwidth.

| Option | Verdict |
|---|---|
| Gate the links of each unlisted switch | Rejected. It cuts all their valid reservations at every restore |
| Gate them when a write needs the bandwidth | Rejected. By the bound, the first write behind the switch does |
| Refuse all writes until every switch is listed | Rejected. One dead switch would stop them for good |
| Withhold bandwidth only on the paths that the backup has from that switch | Rejected. It passes the tester's script, but a lost reservation can use any shared rule of the neighbor |
| Withhold the capacity of its links, on each link that their packets can reach | The first fix. One unconnected switch made most writes behind it `OVERLOADED` for good ([OUTAGE-871](bugs/OUTAGE-871-unconnected-switch-blocks-writes.md)) |
| Watch the counters, and react to an excess | Rejected. The link is overbooked until then |
| Always meter its links at the neighbor, at the restored booking | Rejected. A lost reservation of 500 Mbit/s would take 98% of the packets of a valid one of 10 beside it, on an otherwise empty network |
| A meter per link and top label | Rejected. It takes unbooked entries per segment, and still misses the second segment |
| Meter its links at the neighbor, as high as the bookings allow, and withhold the rest | Chosen |

## The bound

An *entry link* leads from an unlisted switch to a listed one, and has its carrier and no closed gate. Its packets can follow only rules from before the break: any such rule of its target, and after that segment any such rule of the switch where it ends.
`LostTrafficTracker` follows these. On each link that it reaches, the *excess* of an entry link is its confirmed limit, or else the higher of its capacity and its port speed, minus what the paths over it book there. Beyond 64 entry links or 524,288 rules, the sum of their capacities counts on every link with rules, and nothing is limited.
An egress port with a declared capacity counts as a link if its service rule is that old.
A switch that was added after the break does not count, or each newly cabled switch would withhold bandwidth ever after a restore. That needs the number of switches at the break, in version 5 snapshots.

A reserve or resize that does not fit beside the excess gets another route, or waits up to 1 s for lower limits, or gets `OVERLOADED`. Planned moves wait, and a restoration or a preemption victim prefers another route.

## Limits

Every 100 ms, `LostTrafficLimiter` checks whether the bookings, the waiting requests and the excess fit on each reached link. If not, it divides the spare bandwidth among the entry links and logs their limits.
Since it starts from the state, it covers every cause at once: the backup's own paths, standby paths, detours, restorations, victims and a returning carrier.

- A limit is a second segment entry of priority 50001 with a meter, or a drop rule for 0. It takes the table entry that is booked for the link's gate, and a meter only if one is unbooked. No reserve gets that meter, and its bucket holds the bursts of all booked paths.
- As with a gate, the bound falls only when the target's confirmation is logged, after its flow cache. The listing of the source removes the limit.
- It is never below the booked traffic. The neighbor's meter counts the labels, which the source's does not, so that minimum is 1.2 times the booking for IPv4, and 1.5 times for Ethernet.
- It takes 7/8 of its share, and stays while it is above half of it. Half was the first choice, but then a write of 5 Mbit/s would halve a lost 900. A release raises it again.
- A waiting request is stored as the booking that the link will have. As an increment, it would count twice for 3 s after its admission.
- A link that only unlisted sources book causes no limit, since the lost history did not overbook it. Neither does a dry run, nor a request that would not fit at the minimum.

## Retained rules (withdrawn)

From commit d47b38b3, a listed switch kept its unknown transit rules until no unlisted switch could send, so that a moved path lived on spare bandwidth. The log had their links, for the trace and for drains.
Service rules were not kept, which was thought to protect all ports. But the backup's service rules also deliver lost reservations, into any VLAN ([SECURITY-873](bugs/SECURITY-873-retained-rules-deliver-lost-service.md)).
A lost and a moved path to one port can have the same labels, so no listed switch can pass only the second. The retention was removed.

## Measurements

On Open vSwitch, a source with a restored booking of 2 Mbit/s and a lost meter of 900 sent 20 Mbit/s toward a link of 1,000.

| Step | Delivered, Mbit/s |
|---|---|
| A reserve of 996 on that link, `INSTALLED` in 0.63 s with a limit of 4 | 4.1 |
| Its release | 20.0 |
| The source connects | 2.2 |

`RandomHistoryBreakTest` has 8 switches with links of 1,000 Mbit/s, of which up to two stay absent, and writes of up to 700. No link exceeded its capacity in 120 seeds, measured 1.5 s after the writes. These runs had retained rules.
In 25 seeds, 15 of the 360 writes that got neither `NOT_FOUND` nor `STALE_VIEW` were `OVERLOADED`.

**Cost.** A write that needs a lower limit waits for two more commits and a meter. A cluster without a break pays one comparison per write, and one per installed rule.

## What remains

- Paths other than those of reserves and resizes do not wait for the limit, so their link can be overbooked until it is installed. The same holds between a switch's listing and its rule changes, and for a restarted neighbor.
- The minimum covers all bookings of the entry link, wherever they go. If the lost history has moved that bandwidth to one link, the backup's other paths and restorations overbook it until the source connects: a tester had meters of 1,800 Mbit/s on 1,000.
  A lower limit would cut booked traffic after a restore that lost nothing. A meter per top label would help in that test, but not behind a second segment.
- A capacity that was raised after the backup is missed beyond the speed that the port reports.
- Nothing limits per-hop paths, the links that leave an unlisted switch, more than 64 entry links, or a switch that the backup lacks, once it is added.
- A meter drops packets of all reservations of its link. Valid ones lose packets if lost traffic exceeds the limit.
- The excess at the minimum stays withheld. A preempting request on a reached link is refused, since its victims free only its own bandwidth.
- A moved path is cut, unless the backup has all its rules. A lost one with such rules is delivered ([SECURITY-874](bugs/SECURITY-874-lost-path-uses-restored-rules.md)).
