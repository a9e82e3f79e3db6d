# SECURITY-1: unread protocol replies exhausted the heap

**Found by** an independent model tester of secured clusters.

**How it showed.** One TLS connection without a token sent HTTP/2 pings, settings or pipelined `OPTIONS *`, and did not read.
A controller with 256 MiB exited after 70 MB.

**Cause.** `CallAccounting` decorates services, but the HTTP library answers these by itself, and keeps reading while it cannot write.

**Fix.** `ProtocolAccounting` charges the connection for every pending write, and for every unanswered request that is not a call.
The existing limit then closes the largest connection, whose further input is discarded at once.

**Rejected by reading.** Counting next to the socket misses the promises of frames that TLS has merged into one record. Counting only
writes misses replies that wait for an HTTP/2 window, or behind an unanswered HTTP/1 request.

**Test.** `ProtocolAccountingTest`; five of its six cases fail without the fix.

**Cost.** A listener and two updates of the account per write; not measured.
