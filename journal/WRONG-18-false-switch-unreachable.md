# WRONG-18: a false `SWITCH_UNREACHABLE`

**Found by** an independent model tester of the known issues. An owner lost its switch and the leader, and was replaced. Its replies kept the
fault, while the switch confirmed changes under its new owner.

**Cause.** `FaultFinder` trusted the controller's own last report, although a controller that is not ready does not learn of its replacement.

**Fix.** Only a ready controller reports the fault, as in `status`. The conditions of a stale switch are no faults either.

**Test.** `ReservationFaultTest.switchIsUnreachableOnlyAtAReadyController` and `conditionOfAStaleSwitchIsNoFault`.

**Cost.** A controller that is not ready omits a true `SWITCH_UNREACHABLE` too.
