# OUTAGE-35: restoration tears down a working path

**Found by** an independent model tester of the data plane fixes, on Open vSwitch.

**How it showed.** A link with two reservations failed, and their destination had one free table entry. One reservation delivered on its new path, was then marked `DOWN`, and dropped
every packet for 1.6 to 7.7 s.

**Cause.** The fix of OUTAGE-11 took "unconfirmed after a timeout, and a switch of the path has refused some rule" for "refused". The switch's retry could succeed just before the timeout,
and the confirmation followed only after the flow cache lag.

**Failed attempt.** Adding the lag to the timeout moved the race to a later retry.

**Fix.** The timeout is deleted. `IngressEntry` reports to the local `Restorer` while a move awaits an overdue hop or a refused meter, and to which path it forwards meanwhile. It withdraws
the report before it sends the new rule, and when it loses the switch. A teardown is proposed only under such a report, and only if the ingress forwards to no intact path.
Reports of refused hops would not suffice: the ingress may forward to an earlier path that is still unconfirmed.

**Tests.** `RestorationProgressTest.newPathStaysUnlessItsIngressIsBlocked` and `blockedIngressKeepsForwardingToAnIntactUnconfirmedPath` fail with the timeout.
`SwitchConditionTest.ingressIsReportedBlockedOnlyWhileItsMoveIsRefused` covers the reports. The reproduction lost no packet in 6 runs, at lags of 400, 2000 and 3000 ms.

**Cost.** A blocked reservation is `DOWN` after about 0.3 s instead of 1.9 s, also if a later retry would have succeeded. It delivers nothing then, but other requests can take its bandwidth.

**Limit.** A proposed teardown is not withdrawn ([MINOR-17](MINOR-17-teardown-is-not-withdrawn.md)).

**A related lead** of the same tester was confirmed in a scripted cluster: a detour moved to a shorter path although its destination refused rules, and kept both paths booked. Such moves now
wait until the destination accepts rules (`RestorationProgressTest.detourMovesOnlyOnceItsDestinationAcceptsRules`). A move whose own rule is the first to be refused is
[OUTAGE-45](OUTAGE-45-refused-move-keeps-both-paths.md).
