# WRONG-19: a pipelined DELETE overtakes its PUT

**Found by** an independent model tester of the clients.

**How it showed.** After pairs of PUT and DELETE on one HTTP/1.1 connection, reservations remained.

**Cause.** The server library orders only the responses. Each request started when it was parsed, and releases have their own queue.

**Fix.** `HttpGateway` starts a request of an HTTP/1 connection only when those before it have ended, and not at all if the connection has closed by then.
It keeps the fence of its arrival, since its caller may give up while it waits. Renewing the fence at its start was rejected, since an abandoned write could then undo a later one.

That alone left a remainder: the write before it raised the fence of the id, so a write behind a slow one got `OVERLOADED`. Now each request without a fence of its caller has a `ConnectionOrder`.
Where fences are compared, `ConnectionFences` remembers for each object the fence from before the connection's own latest writes, and applies that to later requests of the connection.
Any other write ends the exemption, and an earlier request is never exempt from a later one. This covers reservations, the inventory, tokens and pins, which are all the writes that HTTP offers.
An independent model tester of the fix found that it had omitted the ids that a switch removal releases.

The exemption would have opened a hole: a load that found nothing to change could pass after a timed-out load of its connection had changed the value. Such a load now needs its base revision, as every other does.

**Rejected.** Using the decision of the previous request as the next one's fence. A retry from another caller can take effect later without raising the fence beyond that decision,
and a refusal becomes the last write of an id without passing the fence. An exemption for a caller's own fence: a proxy can put an abandoned request behind a later one on a shared connection.

**Tests.** `ApiServerTest.pipelinedRequestStartsOnlyAfterTheResponseToTheOneBeforeIt`, `PipelinedWriteTest`, and the `pipelined` cases of `ResizingScenarioTest`, `ReservationApiTest` and `TokenTest`.

**Cost.** Pipelined requests, reads too, no longer overlap. HTTP/2 is unchanged. An HTTP/1 write adds about 13 bytes to its proposal. The leader remembers up to 32,768 ids, and a new leader none,
so a request that waits across a change of leader can still get `OVERLOADED`.
