# WRONG-4: removed link reappears

**Found by** an independent model tester of the view.

**How it showed.** A partitioned controller listed a link 15 s after its removal, with `age_ms` 113. A session read that link as `UP`, `NOT_FOUND` and `UP`.

**Cause.** The age bound covered link states and not the inventory. `NOT_FOUND` had no session token, and the automatic sessions of topology and load did not share their inventory revision.

**Fix.** Without `partial`, `age_ms` includes the age of the inventory, so the one bound covers both. `ReadAdmission` waits for a verification that is due, and repeats a read whose inventory was replaced while it waited.
The inventory is verified apart from the ownership epochs, so that a failover does not age it. `NOT_FOUND` carries a token in a trailer, in the HTTP body and in the cookie. Cookies and the Java client send the higher inventory revision of both classes.

**Test.** `InventoryAgeTest`, and the two tests of `NOT_FOUND` in `ViewEncodingTest`. Tests that read on a minority side now set `partial`.

**Cost.** A controller without a majority refuses reads that lack `partial`. `age_ms` is often higher, up to 200 ms plus a quorum round trip. Above 12 controllers, one that serves reads verifies every 200 ms and not every 16 ms per controller, and its first read after 3 s without reads may wait for one round trip.
A caller with neither token nor cookie cannot be identified, and can still see states go backwards within the bound.

**Failed attempts and wrong guesses.** A verification period counted in ticks aged the inventory to 720 ms on a thread with late ticks. It is now measured in time.
