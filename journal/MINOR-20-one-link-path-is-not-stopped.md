# MINOR-20: the next switch does not stop a released path of one link

**Found by** a model, by reading. Only a test in virtual time has shown it.

**Cause.** The first hop deletes its rule only if that frees later links (`ReservationRecord.canTruncatePath`).

**Open**, not reached. A record cannot mark a path of one link as truncated.

**Test.** `UnreachableSwitchTest.releasedPathOfOneLinkIsNotStoppedWhileItsSourceIsUnreachable` asserts the symptom.
