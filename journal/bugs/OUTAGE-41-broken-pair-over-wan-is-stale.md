# OUTAGE-41: a broken controller pair across a WAN refuses most view reads (rest of OUTAGE-5)

**Found by** an independent model tester of the earlier fix.

**Promise.** The manual of that time (now journal/view-relays.md#how-it-works) and journal/bugs/OUTAGE-5-partial-partition-stops-view.md: a peer supplies the feed, and only "the onset can still make a view stale for a moment". No reply is wrong.

**Cause.** `FeedRepair` fetches only after a feed is 280 ms old and has stalled for 4 ticks, one request at a time. The next reply then takes another round trip, by which time the feed has passed 500 ms.

**Runs** on 781658d5. The bug showed in 2 of 2 runs, and 0 of 1 with `--control`: 59% and 62% of reads got `STALE_VIEW`, and none at the leader. In one separate sweep, round trips of 60, 100 and 140 ms gave 0%, 7% and 60%. At 140 ms, 64% of load reads failed too, and reserves took up to 2.2 s but succeeded.

**Fix.** A controller subscribes to an unreachable owner's feed at each peer that advanced its watermark in the last second (`requested_owner_ids`). `FeedRepair` only finds those peers.
Overload leaves owners reachable, so it adds no subscriptions.

**Failed attempt.** With requests that stayed at their first working source, a relay without the WAN subscribed to a member that itself polled, and its region went stale. Requests for an unreachable owner now go to each peer in turn.

**Test.** `ViewAvailabilityTest.distantDisconnectedPairKeepsAllViewsFresh` fails without the fix, and `forwardingForARelayWithoutTheWanEndsWithTheFault` with the failed attempt. The original script then had no refusal, in one run.
A simulated sweep of 3 to 24 controllers, round trips of 60 to 140 ms, both faults and 4 seeds had no stale link from 3 s after the fault.

**Cost.** Up to 125 more heartbeats per second for each such subscription. Each hop adds its round trip to the age, so two hops of over about 160 ms are still stale. The onset is stale until the failure detector reports the owner.
