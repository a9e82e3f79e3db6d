# OUTAGE-49: a switch 220 ms away was stale at controllers 140 ms from its owner

**Found by** an independent model tester, as a lead.

**Cause.** The age at the owner reached the round trip plus the probe period, 340 ms. The hop to another controller adds its round trip and a heartbeat, which passes 475 ms.

**Fix.** A switch whose shortest round trip exceeds 140 ms gets extra echoes, down to a period of 40 ms, so its age at the owner stays within 280 ms.
More probes were rejected in OUTAGE-21, because they could sustain an overload. Overload cannot raise a connection's shortest round trip, and a controller sends at most 32 extra probes per tick.

**Test.** `MonitoringTest.distantSwitchGetsExtraProbesWhileTheObserverPermitsThem` fails without the fix.

**The fix was incomplete.** An independent model tester of this fix raised the round trip from 100 to 220 ms on open connections. The shortest one stayed, so 60% of the messages of partial watches had a stale link.
With 220 ms from the start, 12% still had one on a loaded host, and no read failed.

**Second fix.** The minimum covers only the last one to two seconds of echoes. A long overload can now cause extra probes, but no more than the 32 per tick. `MonitoringTest.switchGetsExtraProbesOnceItsRoundTripStaysLong` is the test.

**Open.** The script fell from 60% to 12.6%, the same as with a constant round trip, and stays an expected failure. The two round trips alone are 360 of the 475 ms.
A probe in every tick would gain 20 ms, but halve the number of switches that the extra probes cover; it was not tried.

**Cost.** Up to 2,000 echoes per second and controller. They cover about 100 such switches; an owner of more has the earlier ages.
