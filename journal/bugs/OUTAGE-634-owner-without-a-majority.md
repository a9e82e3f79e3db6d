# OUTAGE-634: switches go to a controller that cannot take them over

**Found by** an independent model tester of suspicions from reading.

**How it showed.** One of five controllers was cut off, and only its connection to the leader returned. The leader gave it its former switches, which then stayed stale, and their failures were not restored. Its `/readyz` answered 200.

**Cause.** A follower is ready if it hears the leader, but a takeover needs a read quorum. The controller kept reporting the connections that it had fenced earlier, so it looked like the best owner.

**Fix.**
- The leader gives no switch to a controller whose report suspects a majority. That works for reports of release 0.4.0 too.
- `/readyz` and `status` require a majority, as the manual says.

A controller that loses its majority keeps the switches that it has taken over, as `oneSidedConnectivityMovesNothing` requires.

**Test.** `OwnershipManagerTest.controllerThatReachesOnlyTheLeaderGetsNoSwitchesAndIsNotReady`.

**Cost.** None.

**Failed attempt.** I feared a controller that loses its majority just after it got a switch, and made each gain start a read whose failure ended the readiness. Its test, `ownerThatLostItsMajorityBeforeTheTakeoverIsReplaced`, passed on 0.4.0 too:
`IsolationDetector` closes the unfenced connection after 3 s, and the switch moves. The read was removed.

**Other places.** `replaceOwners` uses the same rating, and so is fixed too. A report of every failed read was rejected: with a pinned read quorum that cannot be reached, the read fails at each successor, and each would lose its working switches in turn.
