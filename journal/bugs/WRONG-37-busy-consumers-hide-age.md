# WRONG-37: consumers that compute hid the age of topology messages

**Found by** an independent model tester of the fix of WRONG-3. With one computing consumer per core, a link read `UP` for up to 5 s after its failure, with `age_ms` of at most 230.

**Cause.** The receiver that stamped each message was a virtual thread, which is not preempted, and so waited behind the consumers.

**Fix.** The I/O thread puts messages into `TopologyChangeBuffer`.

**Second fix.** Time in the socket of a paused client was still not measured: after pauses of 2 s, messages that had waited up to 2 s had an `age_ms` below 200. The buffer now compares the interval between two arrivals
with that of their `watch_elapsed_ms`, and counts the excess as age (`TopologyChangeBufferTest.ageIncludesTheDelayBeyondTheShortestOfTheStream`).

**Remaining.** The shortest delay of a stream is not measured, like that of a unary reply. Bounding it by the start of the call would add the round trip to every age, and would need the whole scope again every 35 s.
An independent model tester showed that a lasting delay becomes the shortest one at 10 ms per second, since it looks like the drift of a clock. The README lists both under WRONG-39.

**Test.** `ClientProgressTest.topologyWatchMeasuresAgesWhileAllVirtualThreadsAreBusy`.

**Cost.** The I/O thread decodes and merges these messages.
