# WRONG-750: a restore promises bandwidth on which an unconnected source still sends (open)

**Found by** an independent model tester of the operator's tools.

**How it showed.** A reservation grew from 10 to 900 Mbit/s after the backup. While its source had not connected to the restored cluster, a new one of 900 was admitted on the same link of 1,000.

**Cause**, by reading. The restored state has the backup's bookings, and transit switches keep its rules. Only a new reservation's own source must have been listed.

**No fix was attempted yet.** Gates on the links of a source that has not been listed would stop its traffic, but also cut its valid reservations. Admitting nothing on the links that such a source can reach would refuse ordinary requests.

**Expected failure.** `HistoryBreakTest.restorePromisesBandwidthOnWhichAnUnconnectedSourceStillSends`.
