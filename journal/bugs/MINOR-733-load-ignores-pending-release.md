# MINOR-733: a reduction of an access port's capacity is refused for a released reservation

**Found by** an independent model tester of the core. The load got the definite `NO_CAPACITY` and named a reservation that reads no longer found. The same change of a link waited, and succeeded.

**Cause.** Only the check of links knew that an awaited release would free its booking.

**Fix.** `ReleaseUnconfirmed` wraps any refusal, with a test of its end. The load waits up to 1 s, and then gets `OVERLOADED`.

**Other places,** all fixed: `max_rules` and `max_meters`, a new link on a released reservation's port, and one on the port of a removed link. For tables, the entries that a release frees are bounded, not counted, so a load can wait in vain.

**Test.** `PendingReleaseLoadTest`; it omits the port of a removed link. **Cost.** A scan of the switch's reservations, only on a refusal.
