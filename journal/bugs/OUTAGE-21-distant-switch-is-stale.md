# OUTAGE-21: distant switch is stale

**Found by** an independent model tester of the view.

**How it showed.** A healthy switch at a round trip of 140 ms was mostly stale. Adding a link briefly refused reads and ended watches.

**Cause.** `SwitchMonitor` kept one echo in flight, so the age reached two round trips, and `FeedPublisher` excluded the switch at 280 ms. A new link is `STALE` until both owners have reported it, and nothing waited for that.

**Fix.** An echo that is within the switch's last round trip postpones no probe. A switch is late only 160 ms after its round trip, while that sum is at most 400 ms.
A read or watch without `partial` waits while an end of a link has a fresh report that lacks the link.

**Test.** `MonitoringTest.ageOfADistantSwitchIsOneRoundTripAndOneProbePeriod`, and in `ViewAvailabilityTest`, `distantSwitchAmongNearOnesStaysFresh` and `readWaitsUntilTheOwnersReportANewLink`.

**Cost.** A distant switch ages its owner's whole feed to its round trip plus 120 ms. Above a round trip of 240 ms it is still excluded, since it would otherwise make the other switches stale.

**Rejected on paper.** Probing distant switches more often: overload also lengthens round trips, and more probes would sustain it.
