# WRONG-18: a false `SWITCH_UNREACHABLE`

**Found by** an independent model tester of the known issues. An owner lost its switch and the leader, and was replaced. Its replies kept the
fault, while the switch confirmed changes under its new owner.

**Cause.** `FaultFinder` trusted the controller's own last report, although a controller that is not ready does not learn of its replacement.

**Fix.** Only a ready controller reports the fault, as in `status`. The conditions of a stale switch are no faults either.

**Test.** `ReservationFaultTest.switchIsUnreachableOnlyAtAReadyController` and `conditionOfAStaleSwitchIsNoFault`.

**Cost.** A controller that is not ready omits a true `SWITCH_UNREACHABLE` too.

## `REMOVED` for a live link

**Found by** an independent model tester of the view. A switch was replaced by one with another dpid, and then by the first again. A watch ended with `UP` and then `REMOVED` for the same ends.

**Cause.** `TopologyDifference` sent links in the order of their first appearance, and a link that returns has its old index.

**Fix.** Removals precede all other changes, also across incomplete messages.

**Test.** The watch test of removed links in `TopologyViewTest`.
