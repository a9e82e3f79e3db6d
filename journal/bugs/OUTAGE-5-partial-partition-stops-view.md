# OUTAGE-5: partial partition stops view

**Found by** an independent model tester of the view.

**How it showed.** One disconnected controller pair, or a relay without the WAN, stopped reserves and restorations with `STALE_VIEW`.

**Cause.** `RelaySelector` judges a relay by its heartbeats and not by the feeds that it delivers. Only topology reads asked a late owner directly.

**Fix.** `FeedRepair` fetches every member's feed that has stalled and is 280 ms old, by the request of a quorum read: from the owner, and then from each other live peer in turn.
A load read that has no replica in contact with the owner asks the nearest peers, to which the owner then sends its samples too.

**Test.** `ViewAvailabilityTest`: topology and load across a broken pair, a relay without the WAN among 48 controllers, and the request rate after a region's failure.

**Cost.** During such a fault, link events reach the affected controllers up to about 200 ms later, and their views are older. The onset can still make a view stale for a moment. While a member is dead, each controller sends 4 requests a second.

**Rejected on paper.** Subscribing to every late owner: overload makes all feeds late, and 2,256 subscriptions would sustain it.
