# WRONG-19: a pipelined DELETE overtakes its PUT

**Found by** an independent model tester of the clients.

**How it showed.** After pairs of PUT and DELETE on one HTTP/1.1 connection, reservations remained.

**Cause.** The server library orders only the responses. Each request started when it was parsed, and releases have their own queue.

**Fix.** `HttpGateway` starts a request of an HTTP/1 connection only when those before it have ended, and not at all if the connection has closed by then.
It keeps the fence of its arrival, since its caller may give up while it waits. A write far down a pipeline of one id can therefore get `OVERLOADED`, and has no effect.

**Test.** `ApiServerTest.pipelinedRequestStartsOnlyAfterTheResponseToTheOneBeforeIt`.

**Cost.** Pipelined requests, reads too, no longer overlap. HTTP/2 is unchanged.
