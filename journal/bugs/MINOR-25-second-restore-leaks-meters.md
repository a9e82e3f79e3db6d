# MINOR-25: a second restore left unused meters

**Found by** an independent model tester of the operator's tools. After a restore had raised the first meter id, the next restore left one unused meter per reservation.

**Cause.** The backup had the first meter id but not the lowest one, so the meters below it counted as foreign.

**Fix.** Backup format 3 has both.

**Test.** `FirstMeterIdTest.restoreKeepsTheIdOfTheBackupUnlessTheOptionReplacesIt`.

**Cost.** Four bytes in an unreleased format.
