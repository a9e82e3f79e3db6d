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

## Recovery from a 24/24 split

In one run of the partition scenario 1.4% of the requests timed out, against 0.6% in an earlier one, and I suspected a regression in restoration. The timeline
shows otherwise: 852 of the 862 failures were requests from the start of the 8 s split, whose 10 s timeout ended before writes resumed. A leader was elected about 0.5 s
after the heal, but 17 controllers learned of it 1.4 s later, all within 20 ms, and the scenario's resize to W = 47 needed them. That suggests a stall of the leader's switch
thread, which also accepts peer connections; that run has no profile to prove it.

Six more splits of 8 s, at the reference size on 28 cores and without reservations or requests:

| Split | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Last controller seen not ready, s after the heal | 1.98 | 0.83 | 0.80 | 0.86 | 0.73 | 0.88 |

About 0.8 s is the backoff of peer connections, at most 1 s. All 48 controllers are isolated in such a split, so all standby connections are dialed again at once,
which kept 70 to 87% of the machine busy for 2 s. Only the first split in new processes was slow, and the scenario's split is always such a first one.
I changed nothing. Accepting switches 1 s later would leave the CPU to the election, but would delay the switches that have no connection at all; it was not built.
