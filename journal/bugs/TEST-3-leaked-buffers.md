# TEST-3: no test failed on a leaked buffer

**Found by** an independent model tester of the tests.

**How it showed.** No test could fail on a buffer that was never released.

**Cause.** Netty only logs leaks, and by default samples one buffer in 128.

**Fix.** `BufferLeakCheck` tracks every buffer during the API server's test classes, and fails a class whose server leaked one. It first proves that detection works with a leak of its own,
which appears in the test log. It found no leak.

**Test.** Seven classes in `server/api`.

**Cost.** Two or more garbage collections per class.

**Switch and peer connections.** `FramingTest` and `FrameWriterTest` now compare an allocator's used memory with 0 after a close. Each failed with its release removed.
`PeerHandshakeTest` runs under `BufferLeakCheck`, and failed with an extra `retain` in the decoder, and with one in `EndpointSelector`.
