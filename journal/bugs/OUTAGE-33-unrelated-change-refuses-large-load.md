# OUTAGE-33: an unrelated inventory change refuses a large load

**Found by** an independent model tester of the clients. It was a regression of [LOSS-2](LOSS-2-abandoned-inventory-writes.md).

**How it showed.** A large load got `STALE_FENCE` on every attempt while another client changed a link that the load did not name.

**Cause.** All switches and ports shared 4,096 fences. A load of a few thousand links touched nearly all of them.

**Fix.** The upload lists a 64-bit key for each element that the request names. The state keeps the lists of the latest writes, up to 262,144 keys,
and refuses a write only for a common key, or if its fence precedes an evicted write. More buckets were rejected, since a collision would be rarer but permanent.

**Test.** `AbandonedInventoryWriteTest.writesOfOtherElementsDoNotSupersedeALargeLoad`. The tester's script was lost.

**Cost.** 16 more bytes of log per listed link, also in a load that changes nothing, and up to 2 MiB per snapshot. After a load of over 131,000 links, every concurrent change is repeated once.
