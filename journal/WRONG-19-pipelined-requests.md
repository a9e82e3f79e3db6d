# WRONG-19: a pipelined DELETE overtakes its PUT

**Found by** an independent model tester of the clients.

**How it showed.** After pairs of PUT and DELETE on one HTTP/1.1 connection, reservations remained.

**Cause.** The server library orders only the responses. Each request started when it was parsed, and releases have their own queue.

**Fix.** `HttpGateway` starts a request of an HTTP/1 connection only when those before it have ended, and not at all if the connection has closed by then.
It keeps the fence of its arrival, since its caller may give up while it waits. A write therefore gets `OVERLOADED`, and has no effect, if the write of its id before it
is decided over 50 ms plus two round trips after that arrival. In the reproduction that happens to the first of 20 pairs, on a cold controller, so one reservation remains and the script still fails.
Renewing the fence when the request starts was rejected, since it would let an abandoned write undo a later one.

**Test.** `ApiServerTest.pipelinedRequestStartsOnlyAfterTheResponseToTheOneBeforeIt`.

**Cost.** Pipelined requests, reads too, no longer overlap. HTTP/2 is unchanged.
