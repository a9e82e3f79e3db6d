# OUTAGE-877: a limit drops conforming bursts although no write was lost

**Found by** an independent model tester of restores, before any release had the bug.

**How it showed.** Ten restored reservations of an unconnected source each sent a burst that its own meter allowed. The neighbor's meter dropped up to 940 of 1,650 packets on Open vSwitch.

**Cause.** The meter of a [limit](../lost-traffic.md#limits) had the bucket of one reservation, 600 kbit.

**Fix.** A limit is logged with the number of booked paths on its link. Its bucket grows by 1.5 times `meter_min_burst_kbit` for each, which includes their labels, up to 1 Gbit.

**Test.** `LostTrafficTest.limitPassesTheBurstsOfAllReservationsOfItsLink`.

**Cost.** Lost traffic can use that bucket too. A switch that refuses so large a bucket confirms no limit, so the bandwidth stays withheld.

**Other places.** With the defaults, more than 1,111 paths of one link that burst at once can still lose packets.
