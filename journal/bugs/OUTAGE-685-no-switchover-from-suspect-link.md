# OUTAGE-685: without a leader, traffic stays on a suspect link beside a working standby path

**Found by** an independent model tester of restoration. A link lost its packets and kept its carrier while two of three controllers were dead.

**Cause.** `PathCondition` rated a suspect link like a damped one, and the ingress left only a path that was `DOWN`. Only the logged promotion moved the traffic.

**Fix.** `SUSPECT` is a condition of its own, just above `DOWN`. The ingress leaves a path with either for a better one, in both directions of the pair.

**Test.** `LocalSwitchoverTest.suspectLinkCausesASwitchoverWithoutAnyStateThread`.

**Cost.** A false suspicion causes a switchover, which loses no packet.

**Other places.** A source that [reconnects without a majority](OUTAGE-894-no-switchover-after-reconnect.md) does not switch over.
Traffic stays on a suspect standby path while the primary one is suspect too, since nothing tells which loses less. It returns when that recovers (`ingressesLeaveASuspectStandbyPathOnceTheSuspectPrimaryOneRecovers`).
