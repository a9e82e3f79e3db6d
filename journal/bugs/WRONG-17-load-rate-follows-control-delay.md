# WRONG-17: load rate follows control delay

**Found by** an independent model tester of earlier bug reports.

**How it showed.** With packet loss on the OpenFlow connection, a constant 800 Mbit/s read as 14 to 1,721.

**Cause.** `load_mbps` divided by the time between statistics requests, and a retransmitted request is sampled later than it was sent.

**Fix.** `RateEstimator` takes the interval from the port's `duration`, if that lies within what the two round trips allow. For a switch without durations, it goes back to the latest reading for which the delays
above the shortest round trip are within 10% of the interval.

**Test.** `LoadViewTest.delayedStatisticsRequestsDoNotDistortTheRate`, with and without durations.

**Cost.** For a switch without durations, the owner keeps 17 readings while it is polled, a rate may average over 2.5 s, and a first read under jitter takes longer.
