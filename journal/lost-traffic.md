# Traffic of a lost history

**Problem.** After a restore, `accept-disks` or a return to old directories, a switch that has not connected keeps the rules and meters of the lost history. The restored bookings do not show that traffic,
so its bandwidth was promised again ([WRONG-750](bugs/WRONG-750-restore-overbooks-link.md)).

## No design is free

Take two lost histories: in one a reservation has grown from 10 to 900 Mbit/s, in the other it has not. The restored cluster has the same state and gets the same messages in both until the source connects, and its neighbors see the same labels.
A cluster that never overbooks must therefore, in both, either limit the source's traffic or withhold bandwidth.

| Option | Verdict |
|---|---|
| Gate the links of each unlisted switch | Rejected. It cuts all their valid reservations at every restore |
| Meter those links at the neighbor, at the restored booking | Not built. It needs a meter per link and a rule change. The excess would take its drops from the source's valid reservations, and could still shift between later links |
| Refuse all writes until every switch is listed | Rejected. One dead switch would stop them for good |
| Withhold bandwidth only on the paths that the backup has from that switch | Rejected. It passes the tester's script, but a lost reservation can use any shared rule of the neighbor |
| Withhold the capacity of its links, on each link that their packets can reach | Chosen |

## The bound

An *entry link* leads from an unlisted switch to a listed one, and has its carrier. Its packets can follow only rules from before the break: any such rule of its target, and after that segment any such rule of the switch where it ends.
`LostTrafficTracker` follows these, and adds the entry link's capacity to each link that it reaches. Beyond 64 entry links or 524,288 rules, it adds their sum to every booked link.
A switch that was added after the break does not count, or each newly cabled switch would withhold bandwidth ever after a restore. That needs the number of switches at the break, in version 5 snapshots.

The leader alone applies the bound. A reserve or resize that does not fit beside it gets another route, or waits 1 s, or gets `OVERLOADED`. It preempts nothing. Planned moves wait, and a restoration or a preemption victim prefers another route.

**Cost.** While a cabled switch stays unconnected after a break, writes that need the links behind it can be refused; on links no larger than its own, all of them. Connecting, unplugging or removing the switch ends that. A cluster without a break pays one comparison per write.

## What remains

- A broken path or a preemption victim without another route, a standby path, and the backup's own reservations are installed although lost traffic may share their links. The only alternative is to keep them down until the switch connects, which trades a possible overbooking for a certain outage.
- A link that regains its carrier, and the moment between a switch's listing and its rule changes, are not covered. Neither is a switch that the backup lacks, once it is added.
- [OUTAGE-751](bugs/OUTAGE-751-restore-cuts-moved-path.md) is the other side of the same choice. A path that moved after the backup uses links on which the backup books nothing for it, and may book everything for others.
  If its rules stayed, no bound on new writes could protect those others, and the reach of lost traffic would be unknown.
