# MINOR-201: the port of an Ethernet service also receives the traffic of other reservations

Open. Both cases were seen on real Open vSwitch.

**Cause.** Admission compares the matches that select traffic, and never the egress ports. Any number of reservations may deliver to one port, which IPv4 reservations need.

1. A two-way service holds port 10 of `a`, and another VLAN 100 of port 11. An IPv4 reservation with `egress_port` 10 at `a`, and a one-way Ethernet service with `egress_port` 11 and `egress_vlan` 100, both become `INSTALLED`.
2. A two-way service joins port 10 of `a` and `e`. The control connection of `e` is cut, and the release returns `confirmed: false`. A new service from port 10 of `a` to `d` becomes `INSTALLED`, without a fault. The frames of `e` still leave port 10 of `a`, for the 5 s that were observed.

**Options.** A refusal in case 2 would keep a port from moving to another site while the old one is dead. Deleting the service rule does not work, because the new service shares it.
A service label per Ethernet service would end case 2, at one rule each. Case 1 needs an index of the egress ports in admission.
