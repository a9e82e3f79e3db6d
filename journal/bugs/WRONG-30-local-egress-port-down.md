# WRONG-30: no fault while the default egress port is down

**Found by** an independent model tester of real switches. The LOCAL port of a new bridge is down; a reservation to it delivered nothing, and had no fault.

**Cause.** `SwitchMonitor` discarded all reserved ports, and `FaultFinder` skipped port 0.

**Fix.** LOCAL is reported like an access port. A reservation without `egress_port`, or without a match, gets `ACCESS_PORT_DOWN` for port 0.
Its nominal speed is not compared.

**Test.** `MonitoringTest.localPortIsReported`, `ReservationFaultTest.localPortOfTheDestinationIsTheDefaultEgressPort`.

**Cost.** One more port range in each switch's details.
