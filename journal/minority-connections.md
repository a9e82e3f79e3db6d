# Switches whose controllers are all in the minority

**Problem.** A switch dials elsewhere only when a connection fails. Controllers on the minority side of a partition keep
answering, so a switch with only such targets stayed with them, and the majority could neither install nor reroute there.
That includes a shared address: a load balancer's health check does not end established connections.
`MinoritySwitchTest` cuts off the three targets of a switch in a cluster of seven.

| Option | The majority gets the switch | The minority's reads |
|---|---|---|
| Keep all connections | Never | Kept |
| Close all connections without a quorum | Yes | Lost; after a 24/24 split, nobody serves any |
| Close them, and accept again later | Sometimes | Lost, since fencing a new connection needs a quorum read |
| **Close all but the fenced connections** | Yes | Kept: a demoted owner goes on reporting |

The condition is 3 s without hearing a majority, not lack of readiness: a controller that catches up, or waits for the last
disks after a full restart, should collect connections. The cost is that the minority has no standbys when the partition
heals, until the switches dial again: 1 s in the emulator, and up to `max_backoff` in Open vSwitch.

The kept connection may be the one through the shared address, and a controller cannot tell, so the manual now asks for two.
The emulator has no load balancer. It dials its fallback after 2 s with only one regular connection, and treats a controller
that closes before its HELLO as unreachable, which limits it to one attempt per tick.

**The wait for an owner.** With 20 of 48 cut off, 8,500 switches had an owner only after about 10 s, and I had blamed the dialing. That explains 5.5 s.
They were also over a quarter of all switches, so the leader took them for a starting network and waited up to 5 s for more connections. It no longer does so while any
controller has failed; `OwnershipManagerTest` fails without that condition. The partition was not measured again on separate machines.
