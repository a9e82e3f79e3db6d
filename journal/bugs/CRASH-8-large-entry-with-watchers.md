# CRASH-8: each watcher decoded a large log entry whole

**Found by** independent model testers of load and of the clients.

**How it showed.** Removing a switch with 23,000 reservations ended a controller that had 80 watchers.

**Cause.** `ChangeBuffer.readChanges` never split an entry, so each watcher held all its changes as objects.

**Fix.** A watcher reads one message at a time, and continues within an entry by the number of changes already sent. Messages are
bounded by a weight that grows with the path length, and their bound follows the heap.

**Rejected.** Resetting watchers on such an entry would send the full state to all of them at once.

**Tests.** `ChangeBufferTest.largeEntryIsDecodedInPartsOfBoundedWeight`; `ChangeFeedTest` checks that the parts are complete.

**Cost.** Below a heap of 4 GiB, entries are split sooner, and a watcher that disconnects within one needs the full state.
