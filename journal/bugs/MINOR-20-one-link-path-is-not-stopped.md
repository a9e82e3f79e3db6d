# MINOR-20: the next switch does not stop a released path of one link

**Found by** a model, by reading. Only a test in virtual time has shown it.

**How it showed.** The destination kept its rule, and delivered, until the unreachable source returned.

**Cause.** The first hop deleted its rule only if that freed later links (`ReservationRecord.canTruncatePath`).

**Fix.** It deletes the rule of every released path (`canStopPath`). A path of one link frees nothing and a release is final, so that needs no log entry.
A `DOWN` path of one link keeps its rule, and its booking.

**Wrong guess.** The record was thought to need a mark for such a path.

**Test.** `UnreachableSwitchTest.destinationStopsAVisibleReleaseOfOneLinkAndNoLaterOwnerUndoesThat`.

**Cost.** One map entry per release of such a path, until it is confirmed or stopped.
