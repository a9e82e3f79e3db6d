# MINOR-201: the port of an Ethernet service also receives the traffic of other reservations

Fixed. Both cases were seen on real Open vSwitch.

**Cause.** Admission compares the matches that select traffic, and never the egress ports. Any number of reservations may deliver to one port, which IPv4 reservations need.

1. A two-way service holds port 10 of `a`, and another VLAN 100 of port 11. An IPv4 reservation with `egress_port` 10 at `a`, and a one-way Ethernet service with `egress_port` 11 and `egress_vlan` 100, both become `INSTALLED`.
2. A two-way service joins port 10 of `a` and `e`. The control connection of `e` is cut, and the release returns `confirmed: false`. A new service from port 10 of `a` to `d` becomes `INSTALLED`, without a fault. The frames of `e` still leave port 10 of `a`, for the 5 s that were observed.

**Options.** A refusal in case 2 would keep a port from moving to another site while the old one is dead. Deleting the service rule does not work, because the new service shares it.
A service label per Ethernet service would end case 2, at one rule each. Case 1 needs an index of the egress ports in admission.

**Fix.** One invariant in admission covers both cases: two directions whose egresses share a switch, a port and a VLAN conflict if either is Ethernet, and a released direction counts for as long as it has a path.
The objection to case 2 was wrong. A dead site has its links down, so a gate frees the old paths, and the port can move. Only a site that forwards without a control connection blocks the port, and then its frames really arrive.
A label per service would not have fixed case 1, and costs a rule for each service.

A release with `wait_for: COMMITTED`, followed at once by a new service on that port, would have been refused. The leader therefore defers such a reserve for up to 1 s.

`EgressIndex` holds only counts under a hash of (switch, port, VLAN), with all IPv4 egresses of a port under one key. A plain reservation costs one update at its creation and deletion, and one or two lookups.
The records of the switch are read only after a hit: at a real conflict, or for an Ethernet service on a port that also has IPv4 egresses. Not measured.
