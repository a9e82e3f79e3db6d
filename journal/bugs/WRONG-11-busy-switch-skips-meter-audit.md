# WRONG-11: a busy switch's meters are never audited

**Found by** an independent model tester of real switches. With 25 unrelated writes per second, an altered and a deleted meter stayed unrepaired.

**Cause.** `MeterAudit` started only without commands in flight, and discarded a listing that overlapped a batch.

**Fix.** It needs neither condition: barriers order the listing among the commands, so the known meters at its reply are those that it must list.

**Test.** `TableRepairTest.alteredMeterOfABusySwitchIsRepaired`.

**Cost.** A switch that executes later commands before a listing is reconciled needlessly.
