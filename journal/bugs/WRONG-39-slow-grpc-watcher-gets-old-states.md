# WRONG-39: a slow watcher that uses plain gRPC gets old link states (open)

**Found by** an independent model tester of the clients: a Python watcher that took 500 ms per message read `UP` 22 s after a failure, with `age_ms` of at most 199.

**Cause.** `ViewWatch` sends while the stream is ready, and the client's HTTP/2 window (1 to 4 MiB) holds over 20,000 renewals. They wait in the client's gRPC
library with the age that they were sent with. WRONG-3 fixed this in the Java client only.

**Attempt: send only when the previous message was read.** The only sign of a read in a server stream is the stream's `WINDOW_UPDATE`. A proxy recorded
the frames of stock clients that watched a real cluster. The measurement ruled the design out, so it was not built.

| Client | Time per message | Messages read | Stream `WINDOW_UPDATE` frames |
|---|---|---|---|
| grpc-java 1.85, 10 s | 0 | 48 | 0 |
| grpc-java 1.85, 10 s | 500 ms | 19 | 0 |
| Python grpcio 1.51, 20 s | 0 | 97 | 97 |
| Python grpcio 1.51, 20 s | 500 ms | 40 | 19 |

A slow and a fast grpc-java reader look the same, and waiting for the frame would stop both after one message. Python does show a lag,
but in batches, and HTTP/2 does not require it. A rule for that library alone could shorten its queue, but not correct the age. `PING` is answered by the library, not the reader.

**Why the controller cannot correct `age_ms`.** Take two runs that are equal until the controller sends a message. In one the client reads it at once, in the other a minute later.
The bytes are the same, and cannot be changed or recalled, so no label within 500 ms is true in both. Acknowledgements would limit the queue to one message, which still ages.
Only the client's clock can measure the wait.

**Mitigation.** Each message has `watch_elapsed_ms`. The client's call precedes the controller's start, and the value is taken before `age_ms`, so
`age_ms` plus the client's time since the call, minus `watch_elapsed_ms`, is an upper bound on the true age. No clocks are compared. docs/api.md has the recipe,
and no longer says that nothing is queued for a slow client.

**Remaining.** A client that trusts `age_ms` alone.

**Test.** `TopologyWatchTest.everyMessageHasTheTimeSinceItsOwnWatchStarted`. A script, since deleted, saw 14 old states by `age_ms` in one run, and none with the recipe. The expected failure is `TopologyWatchTest.messageThatWaitsInTheClientsLibraryKeepsItsAge`.

**Cost.** 9 bytes per message. With the recipe, the whole scope is sent again at each resumption: about every 35 s, or every second for the slow reader above.
