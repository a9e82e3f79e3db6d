# OUTAGE-822: the Java client gave up a stream that was only blocked

**Found by** `OverloadTest`, in one of six runs: all 12,000 calls in flight ended as `OUTCOME_UNKNOWN`, "the controller is unresponsive".

**Cause,** by reading. The client ends a stream that leaves an empty batch unanswered for 1.75 s while its probes succeed, since a proxy may have sent it to a paused controller. But a controller that is short of memory stops reading
a stream with 64 calls in progress, and those may all wait for a slow switch. The empty batch is then not read either. [Cheaper probes](../overloaded-leader.md) may have made this more likely.

**First fix.** With 64 or more calls outstanding, the client waited 5.5 s. A live controller answers a call within 5 s. [Heartbeats](OUTAGE-906-busy-client-stays-on-paused-controller.md) have replaced that.

**Test.** `streamThatIsBlockedByItsOwnCallsStays`, in the client's tests. `OverloadTest` fails too rarely to confirm the cause.

**Cost.** Behind an HTTP/2 proxy, a busy client leaves a paused controller after 5.5 s instead of 1.75 s.

**Rejected.** An unsolicited empty `ResultBatch` as a heartbeat: clients take it for the acknowledgement of their empty batch.
