# Rules, meters and access ports are booked at admission

**Problem.** Admission booked bandwidth and labels, but a full flow table was found only after the commit. The recovery from that was a distributed
deadlock resolution, and several known issues lived in it. Likewise 18 Gbit/s of reservations toward one 10 Gbit/s access port were all `INSTALLED` (WRONG-68).

**Invariant.** Everything that the log implies for a switch fits that switch. `TableBookings` and `AccessPortBookings` derive the counts from the records, so only learned limits are new state.

## Why restorations cannot deadlock

A move needs a second egress rule and a second meter at switches that no path can avoid. These options were compared by reasoning, not measured:

| Option | Result |
|---|---|
| Headroom for moves, and nothing else | Moves whose new path crosses a switch consume its headroom for good. So does a reservation whose ingress never confirms, with up to 16 paths. A reservation that ends there can then never move |
| Headroom only for entries that a confirmation frees again | Ends the first case, but not the second, and leaves reservations `DOWN` although a transit switch has free entries |
| Book two egress rules per reservation | No deadlock, at half the capacity of every edge switch |
| Headroom, and a `DOWN` record keeps one rule at each end and its meter (chosen) | If the second entry does not fit, the broken reservation goes `DOWN`, its own confirmation frees its old rules, and it returns into the entries that it kept. It waits for nobody else |

`TableLimitTest` restores 40 reservations with no free rule at their destination and no free meter at their source. The price of that case is one more confirmation.
The headroom is 1/16 of the limit, rounded up. That share is a guess: it sets how many moves per switch are make before break at once, and no correctness depends on it.
An access port stays booked while its reservation is `DOWN` for the same reason.

## Other decisions

- **Transit switches are part of the link test; ends are not.** A link into a full transit switch counts as full, so the existing proof of a refusal, a set of links that are all still full, covers tables unchanged.
  The ends are the same on every path, and differ between a new and a `DOWN` record, so `SwitchShortage` checks them once.
- **A refusal names the switch without a search.** The first version searched again, ignoring tables. That explanation is skipped under load, exactly when tables fill. The links that stopped the refused search already name the switch.
- **The applier's assertion omits static rules.** Their number depends on the release. With them, a release that adds one would stop at the replay of an old log that filled a switch. Admission and inventory changes do count them.
- **A learned limit is not in the inventory.** An inventory change conflicts with concurrent ones and is an operator's write, and thousands of switches may learn a limit at once. It has its own operation, and may be below the bookings.
- **Lowering a limit does not wait** for unconfirmed releases, unlike a link's capacity. The refusal counts retiring entries, and `links --switch` shows them.
- **A link's port as `in_port` is a fault, not a refusal.** The documented way to take traffic that another writer sends over a link needs it, and a fault also covers a link that is added later.

A search pays nothing for tables while no switch has an attribute or a learned limit. The applier always counts, at one more random memory access per hop; that cost was not measured by itself.

**Found by the simulator.** With small declared tables, 4 of 140 seeds had a switch with one meter above `max_meters`. The bookings were right, but the owner did not count an unused meter as one that becomes free while its deletion waited for the flow cache, and so sent the next addition at once. It now waits.

## As built at commit 9f978fd3

### Bookings

Admission books four resources. Searches skip what is full, and a controller stops if a decision exceeds a declared limit.
A write that does not fit gets `NO_CAPACITY` with the link, or the switch and its limit. So does an inventory change that lowers a limit below its bookings.
`links --switch S` shows them.

| Resource | [Limit](../docs/topology-files.md#limits-and-risk-groups) | Booked |
|---|---|---|
| Link, per direction | `capacity_mbps` | The largest bandwidth among the paths of a reservation that cross it |
| Access port, per direction | Its `capacity_mbps` in `access_ports` | The bandwidth of each reservation that names it as `in_port`, or as `egress_port`. A match without `in_port` books no port at its source |
| Rules of a switch | `max_rules`, or a lower [learned limit](table-occupancy.md#table-limits) | 9 static rules and three per link, of which two outlast a removal; 9 to 257 [sentinels](revalidation-evidence.md#flow-caches), unless the switch has its own `flow_cache_lag_ms`; each [shared rule](../docs/architecture.md#rules) once; one for each per-hop path that enters the switch; one for each reservation that starts there |
| Meters of a switch | `max_meters`, likewise | One for each reservation that starts there, and a second while it has several paths, such as a standby path |

Only a confirmation frees a booking. A reserve or resize that needs what an unconfirmed release or shrink holds waits up to 1 s for it.

A new reservation leaves 1/16 of each table limit free, rounded up. Only moves use this *headroom*. A path enters only switches with a free entry, even if it could share all its rules; a move needs none at a destination whose rules it shares.
A `DOWN` reservation keeps its access ports, its meter, and its rules at each end. A restoration that finds no entry for a second
path there therefore goes `DOWN`, frees its old rules and is restored, without waiting for any other reservation.
