# MINOR-13: an addition that changed nothing removed the pinned quorums

**Found by** independent model testers of the operator's tools (a repeated addition) and of the core (an addition that timed out).

**Cause.** The first step of every membership change reset the quorums.

**Fix.** A request for the present members writes only its [fence](LOSS-8-abandoned-operator-calls.md). Any other resets the quorums after the catch-up, which is the last step that can be refused.

**Test.** `LifecycleTest.repeatedAdditionKeepsThePins` and `failedAdditionKeepsThePins`.

**Cost.** One more commit per membership change.

After the additional entry, `unconfirmedQuorumWithoutRecordsWaitsForAPeerThatDialsLate` missed its mutant. A longer wait did not help. An announcement was in flight during the restart, so the scenario now lets messages drain first.
