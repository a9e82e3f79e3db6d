# SECURITY-611: a host sent into another tenant's labeled reservation

**Found by** an independent model tester of suspicions from reading. The host of a tenant with one port sent the binding label of another tenant's reservation. Its frames arrived, and used up the meter: the owner got 13 to 54 of 500 frames through.

**Cause.** The rule of a reservation without `in_port` matches every port, and tenant endpoints bound only the API. That holds for IPv4 matches too.

**Fix (cluster version 5).** A port that a tenant lists without its whole switch is *restricted*. While the switch has a portless reservation of a tenant that does not list all such ports, each has a static rule, which sets bit 31 of `reg13` ([LOSS-882](LOSS-882-flags-change-foreign-metadata.md)) and searches table 0 again.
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

## Packets from links

An independent model tester of the data plane put `NORMAL` in the handoff table of a tenant's switch. 50 of 50 packets then crossed another tenant's portless reservation at the neighbor, whose rule matched link ports too.

**Fix (cluster version 5).** Once any tenant lists an endpoint, the links of a switch with a portless IPv4 reservation are restricted too. A rule per link sets bit 30 for its IPv4 packets, and the portless rules match that bit as 0.
Such packets reach the handoff table, or a reservation that names the link's port. Binding labels need no link rules, since the neighbor drops its hosts' labels ([SECURITY-23](SECURITY-23-default-rule-forwards-labels.md)).

| Option | Why not |
|---|---|
| Link rules on every switch | An entry per link in clusters that have nobody to isolate |
| One bit for ports and links | A tenant whose portless reservation is older than its endpoints would lose its own port |
| The entry that each link books for its gate | A gate would wait for that entry, and a gated link would be open |

**Tests.** `HostIsolationTest.foreignRuleForwardsNoHostIntoAReservationOfTheNeighbor` replaces the expected failure. The contract's test has the case with real packets.

**Cost.** One entry per link on such a switch, and a second lookup per cached IPv4 flow of a link. Traffic that other writers route over a link to a portless reservation no longer enters it; the manual had promised only access ports.

## Other switches

Only Open vSwitch can search a table twice. Elsewhere, a *bypass rule* per restricted port and link hands its IPv4 packets off, and the rules that name such a port are raised above it, to the priorities from 45001.
`PortBypass` orders the conversion: narrower matches first and the bypass rule last, and the reverse on the way back. A rule is raised because its port is restricted, not because a portless reservation exists, so no tenant can cause a conversion.

One exception per portless rule and port would have needed no conversion. But admission does not know a switch's make, so it would have had to book that product on Open vSwitch too.

**Tests.** The four tests of `HostIsolationTest` whose names start with `standardSwitch` and concern IPv4. One traces six nested prefixes after each command of both conversions. No such hardware was available. With the detection of Open vSwitch turned off for one run, both of its datapaths lost no packet of a reservation that was raised, and handed off the port's other packets.

**Cost.** A switch with both binding labels and portless IPv4 matches books two entries per restricted port. Open vSwitch uses one.

## What remains

- A bypass rule would also take the packets of a foreign rule in table 0. A switch other than Open vSwitch therefore has none while it has such a rule, which `status` reports.
  Expected failure: `HostIsolationTest.standardSwitchWithAForeignRuleInTableZeroIsolatesNoIpv4Packets`.
- A change of endpoints reaches the switch shortly after its reply, not before.
- One bit serves all tenants. A tenant that lost the whole switch but kept a port loses that port in its old portless reservations, if another tenant has a port there. On other switches, its rules that name the port also outrank its longer portless prefixes.

**Not a bug: a tenant without endpoints.** Its host does send into the portless reservations of `default`. Both may reserve on every unlisted port, so no port is known to be the host's, and the manual now says that those ports are shared.
Taking a port for a tenant's once its reservation names it would be worse: one reservation for an unused VLAN would cut any host off from the portless reservations of `default`.
