# SECURITY-11: cancelled streams and unidentified switches exhausted direct memory

**Found by** an independent model tester of secured clusters, and an independent model reviewer of the tests.

**Cause.** Each switch connection had a bound on unsent bytes, but their sum had none. A cancelled `MultiplexCalls` stream did not release its queued buffers.

**Fix.** `UnsentBytesLimiter` bounds the sum for all OpenFlow connections. [CRASH-4](CRASH-4-multiplexed-batches.md) has the fix of the streams.

**Test.** `UnsentBytesLimiterTest`. The half about streams has only its reproduction.

**Cost.** A switch that does not read can be disconnected sooner.

**The first fix was incomplete.** A rerun of the reproduction exhausted direct memory after 75 TLS connections.
The limiter counted a closed connection as empty, but `SslHandler` kept its backlog for up to 3 s while `close_notify` waited behind it.
`OpenFlowChannel.close` now also closes the socket below that handler. A switch whose socket is full gets no `close_notify`.
The test is `FramingTest.closedTlsConnectionDiscardsItsBacklogWithoutWaitingForTheSwitch`.

`PeerConnection.close` had the same delay. Both now use `ChannelCloser`, and `PeerHandshakeTest` has the same test.
