# CRASH-11: unknown protobuf fields exhaust the heap

**Found by** an independent model tester of the clients.

**How it showed.** A few hundred watches, each with 60 kB of nested unknown fields, ended two controllers with 256 MiB heaps.

**Cause.** A request is charged by its encoded size, but an unknown field of two bytes takes hundreds as objects, and a watch keeps its request. Only inventory loads discarded them.

**Fix.** `RequestMarshaller` and `CallBatchReader` discard unknown fields while they parse, at every depth, so none reaches a handler, a peer or the log. JSON already refuses them.
No other request has a repeated field. A multiplexed call is now charged for its fence too.

**Test.** `ApiServerTest.unknownFieldsOfARequestAreDiscarded`.

**Cost.** One more copy of each unary request. A malformed one gets `INVALID_ARGUMENT`.
