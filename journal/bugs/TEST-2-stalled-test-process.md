# TEST-2: tests under a stalled process

**Method.** Reading the tests for sleeps and short timeouts found nothing to fix: the sleeps of the quick tier are lower bounds or polling periods, and the cluster tests poll for 2 minutes.
So the 23 classes of `client` and `controller` that use real sockets ran once while their JVMs were stopped for 1.5 s, at random intervals of 0.5 to 3.5 s.

**Found.** One test failed: `ClientProgressTest.clientBehindAProxyReplacesAnUnresponsiveConnection`, after 2.9 s instead of the 8 s that it allows.
It took a probe at the second controller as the only sign of a reconnection, and counted 16 calls of 500 ms. By reading, calls on the new connection succeed at once, so all 16 can pass before the next probe. A call at the second controller now counts too. The limit is unchanged.

**What remains.** The tests of the job `timed` assert promised rates and ages on real processes. A host that stalls breaks those promises, so no test that is as strict can pass on it. The cluster tests were not run under stalls.
