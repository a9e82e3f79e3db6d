# WRONG-25: an oversubscribed access port shows no fault

**Found by** an independent model tester of the operator's tools. Two reservations of 6,000 Mbit/s to one `egress_port` of 10,000 had no
`PORT_TOO_SLOW`, and `links` showed a cut link as free capacity.

**Cause.** `FaultFinder.checkAccessPort` compared the port's speed with one reservation only. The list of links had bookings without link states.

**Fix.** `AccessPortBookings` sums the active reservations per port and direction. `LinkBooking` has the field `down`, and `links` a column for it.

**Test.** `ReservationFaultTest.accessPortIsTooSlowForTheSumOfItsReservationsInOneDirection`, `SwitchFaultTest.linkListMarksALinkThatIsDown`.

**Cost.** About 30 bytes per named port and direction in each copy of the state. A match without `in_port` counts for no ingress port.
