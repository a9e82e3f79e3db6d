# OUTAGE-45: a refused move keeps both paths booked

**Found by** the model developer who fixed OUTAGE-35, in a scripted cluster.

**How it showed.** A full table refused the first rule of a move whose old path worked. The reservation delivered, but stayed `COMMITTED` with both paths booked until an entry was free.

**Cause.** Only the confirmation of the newest path freed a path.

**Fix.** While the ingress is blocked and forwards to a working path that has the bandwidth, `Restorer` [renews](WRONG-12-installed-delivers-nothing.md) that path. Its confirmation needs no new rule, and frees the refused one.

**Open.** If the destination is full and the working path crosses another full table, the renewed path would move away again at once, without end. That case keeps both bookings.

**Test.** `PathRenewalTest.moveThatItsDestinationRefusesReturnsToTheWorkingPath`. `refusedMoveKeepsBothPaths*` asserts the open case.

**Cost.** One more revision. A move that a later retry would have completed is undone.
