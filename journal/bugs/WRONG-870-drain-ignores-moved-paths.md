# WRONG-870: after a restore, a drain ignores the paths of an unconnected source

**Found by** an independent model tester of the operator's tools, by reading.

**How it showed.** A reservation had moved onto a link after the backup, and its source had not connected. The drain of that link reported no remaining reservation.

**Cause.** A drain counted only the paths of the restored records.

**Fix.** If an unlisted switch can output on the element, all reservations with an unlisted ingress count as remaining. A listed switch deletes the rules of a moved path.

**Test.** `HistoryBreakTest.drainCountsTheReservationsThatMayHaveMovedOntoItsElement`.

**Cost.** Such a drain does not finish until those switches are connected, unplugged or removed.

**Other places.** A moved path that uses only rules of the backup is cut when the drain frees them, which is part of [OUTAGE-751](OUTAGE-751-restore-cuts-moved-path.md).
