# MINOR-758: a restore keeps the lost reservations of a switch that the backup lacks (open)

**Found by** an independent model tester of the operator's tools.

**How it showed.** An Ethernet service between two ports of such a switch still delivered after 30 s.

**Cause**, by reading. A switch that the inventory never had gets no owner.

**No fix was attempted yet.** Deleting its rules is unsafe as long as it may belong to another cluster.

**Expected failure.** `HistoryBreakTest.restoreKeepsTheLostReservationsOfSwitchesThatTheBackupLacks`.
