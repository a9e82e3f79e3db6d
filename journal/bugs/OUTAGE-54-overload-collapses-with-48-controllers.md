# OUTAGE-54: overload lowers the throughput of 48 controllers more than in 0.2.0

**Found by** a model developer, with `benchmarks/failure-scenario overload --overload-rate 40000` after the first three scenarios.

**How it shows.** Successful writes fell from 4,168/s to 1,623/s during the overload. Release 0.2.0 made 11,019/s and 15,255/s on the same machine, but had 43,918 unknown outcomes against 2,763.
That is one run of each build. The history passed `check`, and no request failed from 15 s after the overload.

**Cause.** The Java client's `CallQueue`, from the fix of OUTAGE-1, shed calls in a loop inside the callback of a reply. The first timeout expired 5 s of queued calls at once, and further ones
expired as fast as the loop refused them, so the I/O thread read nothing for seconds. Each cancelled timer also recorded three stack traces: 2.8 million in 15 s.
The timeline showed it: whole seconds without one success, and replies after 26 s although the timeout is 10 s. A profile had 60% of the I/O threads' samples in that loop.

**Wrong guess.** The first entry here blamed a window that was too small for the flow-cache wait. The window is unchanged.

**Fix.** Expired calls leave the queue at once, so they delay no start. Their refusals run in batches of 64, and the thread reads its connections between two batches. Cancelling a timer creates no exception.

**Results.** 8 controllers, 3,000 switches and `bench` on 8 cores, one run each. At 40,000 requests/s, 65,784 calls succeeded and 2,496 had an unknown outcome; with the fix, 222,685 and 3.
`bench` was then short of CPU and sent only 57% of its schedule, partly after the 20 s, so the counts overstate the gain. Writes in the second half rose from 2,002/s to 6,464/s. docs/performance.md has the scenario with 48 controllers.

**Test.** `ClientOverloadTest.repliesAreReadWhileManyCallsAreShed`. Without the fix, all 10,001 refusals precede the first reply.

**Cost.** A refusal can come later than before, by the reads between its batches.

**A replaced expectation.** With the fix, the scenario still missed "excess reserves get OVERLOADED": it read the controllers' counters, which were 0, while the client had refused 317,154 calls unsent and none had an unknown outcome.
It now counts the outcomes that the application gets, and also requires 100 refusals per unknown outcome.
