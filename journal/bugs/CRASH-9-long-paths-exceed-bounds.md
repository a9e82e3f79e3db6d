# CRASH-9: long paths exceeded the bounds on pages and on the watch buffer

**Found by** independent model testers of load and of admission.

**How it showed.** 30 listings of reservations with 50 hops ended a controller. Resizes of reservations with 350 hops ended a majority.

**Cause.** Both were bounded by counts. A page reserved 1 KiB per reservation, and the watch buffer kept 65,536 records of any size.

**Fix.** A page ends when the estimate of its JSON reaches the reserved bytes, before further records are decoded. The watch buffer
also evicts by bytes, at 1/64 of the heap or 16 MiB if that is more.

**Tests.** `ListingMemoryTest.pagesOfLongPathsEndAtTheirReservedBytesAndOmitNothing`,
`ChangeBufferTest.largeChangesEvictTheOldestBeforeTheCapacityIsReached`.

**Cost.** Listings of long paths take more pages, and their watchers fall out of the buffer sooner.
