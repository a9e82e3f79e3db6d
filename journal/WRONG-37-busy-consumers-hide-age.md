# WRONG-37: consumers that compute hid the age of topology messages

**Found by** an independent model tester of the fix of WRONG-3. With one computing consumer per core, a link read `UP` for up to 5 s after its failure, with `age_ms` of at most 230.

**Cause.** The receiver that stamped each message was a virtual thread, which is not preempted, and so waited behind the consumers.

**Fix.** The I/O thread puts messages into `TopologyChangeBuffer`.

**Remaining.** Time in the network or in the socket of a paused client is not measured; the controller's clock cannot be compared with the client's.

**Test.** `ClientProgressTest.topologyWatchMeasuresAgesWhileAllVirtualThreadsAreBusy`.

**Cost.** The I/O thread decodes and merges these messages.
