# WRONG-880: a verified link without an MTU counted as too small

**Found by** an independent model tester, from reading the code.

**Symptom.** If only a short probe had returned on a new link, the link was `VERIFIED` with an MTU of 0 until its measurement. An Ethernet reserve got a definite `NO_PATH` meanwhile.
That needs the loss of the first padded probes, or a link that did not work when it was added, since later rounds start with a short probe.

**Cause.** `DemandLinks.hasSmallMtu` takes the MTU of a working link for known, and `PortProber` reported the state before the size.

**Fix.** A prober reports `PENDING` until a padded probe has returned or the measurement has ended. Only the report waits: two probers that were pending themselves would restart each other's rounds.

**Rejected.** Treating an MTU of 0 as unknown in admission. Five searches and the reoptimizer use the predicate, and release 0.4.0 reports 0 for a link that is too small.

**Test.** `SwitchProberTest.linkWhosePaddedProbesAreLostIsPendingUntilItHasAnMtu`.

**Cost.** A link below 1504, which has the fault `MTU_TOO_SMALL`, is verified 3 s later after its addition or a restart of all controllers.

**What remains.** If an attempt of the first measurement loses its larger probes but not a smaller one, that size counts until the next attempt, 250 ms later.
