# WRONG-623: a restoration took a cable that nothing had verified

**Found by** an independent model tester of suspected bugs.

**Symptom.** A source with a full table refused the probe rules of a new link, whose cable was in the wrong switch. A restoration took it, and was `INSTALLED` without delivering.

**Cause.** The fix of OUTAGE-80 trusted the inventory for such a link.

**Fix.** A packet-out needs no table entry. A port whose rules are refused sends an *announcement* twice a second, and the far end verifies itself if that arrives from the expected port.
The result ends with the carrier, with another sender, or after 10 s of silence. A restoration takes the link only then, and new reservations still never do.
Deleting the fallback would have brought OUTAGE-80 back. Release 0.4.0 reads an announcement as an ordinary probe.

**Cost.** A link whose two switches both refuse their probe rules takes no restoration, so its reservations are `DOWN` until one has room. That needs two adjacent full tables at an upgrade from 0.3.0, or at the addition of a link.
An announcement shows the cable, but only one of its directions.

**Tests.** `PortRoleTest.restorationTakesALinkWithoutProbeRulesOnlyIfItsFarEndVerifiesIt`; `FullTableRecoveryTest` is unchanged.
