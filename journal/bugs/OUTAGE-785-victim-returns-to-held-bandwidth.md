# OUTAGE-785: a victim returns to bandwidth that another winner awaits

**Found by** the developer, while measuring a [mass preemption](../mass-preemption.md).

**How it showed.** The last 53 of 4,000 restorations came exactly 6 s after the others, which is the timeout of a hold.

**Cause.** Holds are served in order, by whatever is confirmed first. So a hold could end while its own victim was unconfirmed. That victim's retry was then no longer deferred, and it needed no free bandwidth, since a path shares its record's retiring booking. A later hold had counted on that booking.

**Fix.** A path enters a link only if the reserved and the held bandwidth leave room for it, whatever its record still books there.

**Other places.** The same test now covers a moved victim that would move back, and any other retiring path on which a selection counts. A resize that undoes its own unconfirmed shrink can still take such bandwidth; the winner then preempts again after the timeout.

**Test.** `MassPreemptionTest.unconfirmedVictimOfAnAdmittedWinnerDoesNotReturnWhileAnotherWinnerWaits`. **Cost.** One comparison per link in a search.
