# OUTAGE-871: after a restore, one unconnected switch blocks the writes behind it (partly fixed)

**Found by** a model reviewer, in the recorded cost of the first fix of [WRONG-750](WRONG-750-restore-overbooks-link.md).

**How it showed.** Each write on a link that the switch's packets could reach, and that was no larger than its own, got `OVERLOADED` until it connected.

**Cause.** Nothing but the capacity of its links bounded its traffic.

**Fix.** A waiting write makes the neighbors [limit that traffic](../lost-traffic.md#limits), and the bound no longer counts the switch's own bookings twice.

**Tests.** `LostTrafficTest.bandwidthIsPromisedAgainOnceTheNeighborLimitsTheSource` and `limitFollowsTheBookingsAndOutlastsRestarts`.

**What remains.** The lowest limit passes the booked traffic with its labels, and that traffic could take any reached link. That much stays withheld, and no request preempts on those links. Without a limit, the whole capacity does.

**Expected failure.** `LostTrafficTest.requestThatNoLimitMakesFitChangesNothing`.
