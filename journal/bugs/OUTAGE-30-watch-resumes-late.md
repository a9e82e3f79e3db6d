# OUTAGE-30: a watch resumed late after an outage

**Found by** an independent model tester of the clients.

**How it showed.** After an outage of 48 s, a Java client that only watched resumed 18 s late.

**Cause.** A failed watch did not suspend its endpoint, so no probe reset the exponential backoff of the channel.

**Fix.** A watch suspends the endpoint as a call does. A gRPC exception of the consumer, which used to count as a failure of the stream, now ends the watch as documented.

**Test.** `ClientProgressTest.failedWatchStartsTheProbesThatResetTheConnectionBackoff` and `watchEndsWithAGrpcExceptionOfItsConsumer`. In the reproduction, all 8 watches resume within 1 s.

**Cost.** Four connection attempts per second to each controller that is down.
