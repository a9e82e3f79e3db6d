# WRONG-13: a PUT that races with a release gets NOT_FOUND

**Found by** an independent model tester of admission.

**How it showed.** A second, equal PUT without `request_id` was told that an earlier attempt had taken effect and was released.

**Cause.** A write that found its reservation already present waited for outstanding direct notices before it read the record. A release in that time removed the record.

**Fix.** The wait ended with the direct notices (WRONG-1). The reply is now taken from the record at the decision.

**Test.** `RetryScenariosTest.equalReserveThatRacesAReleaseReturnsTheReservation`. It was written after the fix, and was not run without it.

**Cost.** None beyond that of WRONG-1.
