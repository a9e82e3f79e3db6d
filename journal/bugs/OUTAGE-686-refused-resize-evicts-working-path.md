# OUTAGE-686: a full table refuses a resize, and the working path goes DOWN

**Found by** an independent model tester, from a suspicion in a review. The old path forwarded but was unconfirmed when the source's owner died.

**Cause.** An unconfirmed path across an overbooked switch counts as dead. The new owner confirmed only the current revision, which could not be installed, so the old path was never confirmed.

**Fix.** While the current path is overdue, the ingress confirms the earlier path to which its rule leads, since a rule is written only after the hops have confirmed.
That alone is a race between the takeover and the eviction's timeout. So an earlier path is presumed dead only while its ingress is reachable, and the timeout starts again after a takeover.

**Other places.** Drains and returns move only confirmed paths, so they cannot open this window.

**Test.** `RefusedResizeTest`.

**Cost.** While its source is unreachable, such a reservation keeps its entries in the full table. As with a live owner, it stays `COMMITTED` and books both paths until the table has room.
