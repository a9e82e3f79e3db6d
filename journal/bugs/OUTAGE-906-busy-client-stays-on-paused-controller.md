# OUTAGE-906: a busy Java client stayed 5.6 s on a paused controller

**Found by** an independent model tester of the record. It was the recorded cost of the first fix of [OUTAGE-822](OUTAGE-822-client-cancels-blocked-stream.md), and broke the promise of about 2 s.

**How it showed.** Behind an HTTP/2 load balancer, a client with 100 calls needed 5.6 s to leave a paused controller, and one with 30 calls 1.7 s.

**Cause.** A controller that has stopped reading a stream is as silent as a paused one, so that fix made a client with 64 calls wait longer in both cases.

**Fix.** On request, the controller sends a heartbeat every 400 ms while calls of the stream run. It has a flag of its own, so it is not taken for the answer to an empty batch, and clients that do not ask get none. The longer timeout is deleted.

**Tests.** `ClientFailoverTest.manyCallsLeaveAPausedStreamAsSoonAsOneCallDoes` and `CallStreamLimitsTest.streamThatIsNotReadGetsHeartbeatsOnlyOnRequest`. In `streamThatIsBlockedByItsOwnCallsStays`, the fake controller now sends the heartbeats.

**Cost.** 2.5 small messages a second per busy stream. Against a controller of 0.4.0, the client behaves as that release's did.
