# OUTAGE-41: a broken controller pair across a WAN refuses most view reads (rest of OUTAGE-5)

**Found by** an independent model tester of the earlier fix.

**Promise.** docs/view.md#how-it-works and journal/OUTAGE-5-partial-partition-stops-view.md: a peer supplies the feed, and only "the onset can still make a view stale for a moment". No reply is wrong.

**Cause** (read from the code, not confirmed by a patch). `FeedRepair` fetches only after a feed is 280 ms old and has stalled for 4 ticks, one request at a time. The next reply then takes another round trip, by which time the feed has passed 500 ms.

**Runs** on 781658d5. The bug showed in 2 of 2 runs, and 0 of 1 with `--control`: 59% and 62% of reads got `STALE_VIEW`, and none at the leader. In one separate sweep, round trips of 60, 100 and 140 ms gave 0%, 7% and 60%. At 140 ms, 64% of load reads failed too, and reserves took up to 2.2 s but succeeded.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-41` is an expected failure.
