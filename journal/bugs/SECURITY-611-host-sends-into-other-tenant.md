# SECURITY-611: a host sent into another tenant's labeled reservation

**Found by** an independent model tester of suspicions from reading. The host of a tenant with one port sent the binding label of another tenant's reservation. Its frames arrived, and used up the meter: the owner got 13 to 54 of 500 frames through.

**Cause.** The rule of a reservation without `in_port` matches every port, and tenant endpoints bound only the API. That holds for IPv4 matches too.

**Fix (cluster version 5).** A port that a tenant lists without its whole switch is *restricted*. While the switch has a portless reservation of a tenant that does not list all such ports, each has a static rule, which sets bit 47 of the metadata and searches table 0 again.
The portless rule then also matches that bit as 0, so the packet reaches the rules that name its port, or the handoff rule, which clears the bit. An installed rule gets its new key by an addition and a deletion, without a gap, and a new one waits for the port rules.
The port rules are booked while the switch has any portless reservation.

| Option | Why not |
|---|---|
| Refuse such a reservation, or such an endpoint | Both are ordinary, and stored ones stay open |
| Test the port in the rule's actions | The meter runs before them, so the sender still uses it up |
| One exception per portless rule and restricted port | A product of entries |
| Rank the portless rules below a rule per port | A tenant's longer prefix must outrank its own port |

**Other places.**

- IPv4 in LLC/SNAP reaches the neighbor with the label 699040 by the source of Open vSwitch, since the push leaves that header in front. No reservation gets that binding label any more. This was not shown with packets.
- A token of `default` could reserve at other tenants' endpoints; see SECURITY-620.

**Test.** `HostIsolationTest`, `RestrictedPortTest`, and `IsolationContract.portOfATenantReachesOnlyTheReservationsThatNameIt` on both datapaths.

**Cost.** One entry per restricted port on such a switch, and a second lookup per cached flow of those ports.

**What remains.**

- Only Open vSwitch can search a table twice. Other switches drop all MPLS of a restricted port, and their portless IPv4 rules stay open (SECURITY-611 in the known issues).
- A change of endpoints reaches the switch shortly after its reply, not before.
- One bit serves all tenants. A tenant that lost the whole switch but kept a port loses that port in its old portless reservations, if another tenant has a port there.
- Another writer's rule that forwards a restricted port's IPv4 packets to another switch makes them that switch's traffic.
  An independent model tester of the data plane showed it on Open vSwitch: with `NORMAL` in the handoff table, 50 of 50 packets crossed another tenant's portless reservation at the neighbor, whose rule matches link ports too.
  Expected failure: `HostIsolationTest.foreignRuleForwardsARestrictedPortIntoAReservationOfTheNeighbor`.

**A later review** built neither remainder. Treating link ports as restricted closes the second, but takes a static rule per link, and ends all portless IPv4 reservations' traffic that other writers route to their source.
The first needs one rule per restricted port between the rules that name a port and those that do not, so it changes the priority of every IPv4 ingress rule, on switches that no test can run.
