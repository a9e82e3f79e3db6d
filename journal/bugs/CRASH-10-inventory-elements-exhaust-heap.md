# CRASH-10: an invalid inventory within the size limit exhausted the heap

**Found by** an independent model tester of memory limits, with millions of empty elements.

**Cause.** The limit counted encoded bytes, but an element of 2 bytes takes about 50 on the heap.

**Fix.** `RequestMarshaller` and `JsonMessageReader` count elements while they parse, and refuse more than one per KiB of heap.

**Test.** `InventoryElementLimitTest`.

**Cost.** A new limit, far above the size of an inventory that fits the state limit.
