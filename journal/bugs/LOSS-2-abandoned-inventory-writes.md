# LOSS-2: abandoned inventory changes

**Found by** four independent model testers. A switch removal that timed out at a paused controller ran when it resumed, and released later reservations.

**Cause.** Inventory changes had no fence, and were computed on the newest inventory.

**Fix.** The leader compares the [fence](LOSS-4-abandoned-writes.md) with the last write of every switch and port that the request names, and of every
reservation that it would release. Loads that change nothing and removals that find nothing are logged, and raise fences too. Quorum pins are not part of this change.

**Test.** `AbandonedInventoryWriteTest`. It was not run without the fix. All four reproductions pass.

**Cost.** Snapshots hold the [keys of recent writes](OUTAGE-33-unrelated-change-refuses-large-load.md). A load that changes nothing takes a commit. After a superseded removal, the writes of that switch's reservations
wait up to 1 s, or a busy switch could never be removed.
