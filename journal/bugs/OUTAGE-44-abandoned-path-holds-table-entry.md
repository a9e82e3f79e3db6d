# OUTAGE-44: an abandoned path keeps the table entry that its reservation needs

**Found by** an independent model tester of the fixes of OUTAGE-11 and OUTAGE-35, on Open vSwitch.

**How it showed.** A link with 20 reservations failed, and two detours had 10 free entries each. Ten stayed `COMMITTED` for good, and 3 or 4 of them sent every packet into the dead link.

**Cause.** Unconfirmed paths leave a switch once it has refused any rule, also those that it accepted. Their rules stay until a later path is confirmed, so the switch stayed full.
`PathHealth.isDeadlocked` counted only the entries of broken paths.

**Fix.** Any earlier path in a full table counts, so a reservation that delivers nothing becomes `DOWN` and frees its entries. One that delivers over the abandoned path [returns to it](OUTAGE-45-refused-move-keeps-both-paths.md).

**Test.** `RestorationProgressTest.abandonedPathDoesNotKeepTheTableEntryThatItsReservationNeeds`.

**Cost.** A new reservation that two full tables refuse in turn is `DOWN` instead of `COMMITTED`, so others can take its bandwidth.
