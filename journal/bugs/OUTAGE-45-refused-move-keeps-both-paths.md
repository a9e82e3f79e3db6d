# OUTAGE-45: a refused move keeps both paths booked

**Found by** the model developer who fixed OUTAGE-35, in a scripted cluster.

**How it showed.** A full table refused the first rule of a move whose old path worked. The reservation delivered, but stayed `COMMITTED` with both paths booked until an entry was free.

**Cause.** Only the confirmation of the newest path freed a path.

**Fix.** While the ingress is blocked and forwards to a working path that has the bandwidth, `Restorer` [renews](WRONG-12-installed-delivers-nothing.md) that path. Its confirmation needs no new rule, and frees the refused one.

If the destination was full and the working path crossed another full table, the renewed path would have moved away again at once, without end, so the first fix left that case out.
Now a reservation with an intact path and an earlier one gets no further path while its destination refuses rules (`PathHealth.awaitsDestination`). If its ingress is blocked, it is torn down as before.

**Limit.** An earlier path that is unconfirmed and crosses a full table may lack its rule there. The move then does not return; see [OUTAGE-57](OUTAGE-57-lost-rule-deadlocks-refused-move.md).

**Test.** `PathRenewalTest.moveThatItsDestinationRefusesReturnsToTheWorkingPath`. `refusedMoveReturnsOnce*` fails without the second fix.

**Cost.** One more revision. A move that a later retry would have completed is undone.
