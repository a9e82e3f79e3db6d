# OUTAGE-881: a stale label filter dropped the packets of a reservation

**Found by** an independent model tester of the data plane, in unreleased code. The destination had `priority=55000,actions=NORMAL` in table 0. After its writer had moved that rule, an `INSTALLED` reservation delivered 0 of 50 packets.

**Cause.** The rule's [label filter](SECURITY-23-default-rule-forwards-labels.md) dropped all MPLS above the rules of reservations, and stayed until a listing showed that the rule was gone.
[OUTAGE-864](OUTAGE-864-replaced-foreign-rule.md) brings that listing within about 5 s, but OpenFlow 1.3 allows no bound of zero.

**Fix.** No filter can drop a reserved packet, whatever the foreign rules are now:

| Foreign rule | MPLS filter |
|---|---|
| Below 40000 | Drops; every rule of a reservation that takes MPLS outranks it |
| Up to 60998, names an access port, on Open vSwitch | Clears `in_port` and searches table 0 again. The packet misses the foreign rule, and reaches its binding label or the MPLS drop rule |
| Any other | None |

The second search skips the port rule, so the filter of a restricted port sets its flag. A filter above the Ethernet selectors would give a service's MPLS frames to the binding labels, so there is none.
The filters for unparsed tags still drop: only an Ethernet selector takes such frames, and it outranks them.

| Option | Why not |
|---|---|
| Remove all filters | The usual rule, a cross-connect of one access port, would leak again |
| Filter only while the switch has no reservation that the filter overlaps | A new reservation would wait for a deletion, and would then open the leak |

**Tests.** `HostIsolationTest.staleLabelFilterKeepsTheLabelsOfReservationsAndTheirIsolation` traces packets before any listing. The tester's script delivers 50 of 50 packets, also among 300 foreign rules.

**Cost.** The rules of the last row send unknown labels onto links, as in 0.4.0, and `status` reports them as misplaced. They take the packets of reservations anyway.
Their two cases in `UnknownLabelTest` (42000 on a standard switch, and 65000) became cases of the expected failure of SECURITY-23.
