# Drains, and the return of paths

**Problem.** Maintenance meant removing the link, which forgets it, and no path moved back after a repair: 0 of 5,152 in a trial of release 0.3.0.

## Where a drain is stored

| Option | Result |
|---|---|
| A flag in the attributes of links and of switches | Two tables, and the listing cannot repeat the end that the operator named |
| A decision and a table of their own | Needs its own fences, snapshot field and retries |
| **A set of ports in the switch's attributes; 0 is the switch** | Chosen. It is an inventory change that shares the routing index, so fences, snapshots and backups come with it. No field of a topology file maps to it, so a reload keeps it |

## Who may use a drained link

A cost penalty for everyone would accept an order that the maintenance then breaks, and `remaining_count: 0` would promise nothing.
So requests see a drained link as down, and the leader rejects a candidate that was found before the drain. A broken reservation sees it as damped,
which the search already minimizes: a drained link is better than `DOWN`. A drained switch remains an endpoint, like the overload bit of IS-IS.

`remaining_count` includes retiring paths, which the log frees only after the ingress has confirmed, so 0 means that no packet is sent there.
`blocked` comes from a search for a sample of the remaining reservations. A client could guess it from a count that stops falling, but not tell a slow switch from a missing detour.

## Which paths return

| Option | Result |
|---|---|
| Only records whose path is newer than the record | Misses those that were created during the outage |
| Remember per record whether its path is the shortest of the inventory | Doubles the searches of new paths, and needs invalidation by capacity |
| **One search per record after any change of the network, at most every 30 s** | Chosen. Computed, not measured: 12,500 records per controller at 14 to 51 us are at most 2% of a core while links keep changing, and nothing otherwise |

A move must lower (drains, delay, hops) in that order, so moves end. "Clearly better" is a tenth of the delay, 1 ms, or a hop at no more delay.

**A wrong guess.** I relied on flap damping to keep paths off an unstable link. `MaintenanceTest` flaps a link every 5 s, which is not damped, and the path returned and broke again.
A link now has to be up for 15 to 30 s. Two generations of a bit set hold that, so a storm costs no time per link and call.

**Pacing.** All controllers together start 2,000 moves per second, the rate of one switch, so even a drain whose paths share an ingress builds no queue there.

## On a cluster

One run, 600 switches, 20,000 reservations, 3 controllers on busy cores. The drain of the busiest switch moved 5,684 of its 5,791 reservations within 10 polls of half a second, and listed 107 as blocked.
After its end, 378 paths were over 12% longer than before, and none 57 s later. About 5,000 stayed on detours that are not clearly worse.
