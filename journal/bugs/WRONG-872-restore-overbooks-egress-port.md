# WRONG-872: a restore promises the bandwidth of an egress port to which an unconnected source still sends

**Found by** an independent model tester of the operator's tools.

**How it showed.** A reservation to a port of 1,000 Mbit/s grew from 10 to 900 after the backup. While its source had not connected, a second one of 900 to that port was installed over other links.

**Cause.** The bound of [WRONG-750](WRONG-750-restore-overbooks-link.md) covered only links.

**Fix.** An egress port with a declared capacity is a resource like a link. The [trace](../lost-traffic.md#the-bound) reaches it through its service rule, so the same bound and limits apply, with the same remainder.

**Test.** `LostTrafficTest.egressPortIsPromisedAgainOnceTheNeighborLimitsTheSource`.

**Other places.** An ingress port is metered by its own switch, which must be listed before a reserve. A tenant's quota limits bookings, not traffic.
