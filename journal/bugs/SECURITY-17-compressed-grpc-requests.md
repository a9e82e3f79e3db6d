# SECURITY-17: compressed gRPC requests exhaust the heap

**Found by** a model fixer, from a lead that was left after SECURITY-16.

**How it showed.** A client sent `LoadTopology` requests of 1.3 MB, compressed to 20 kB, and read no reply. The 106th ended a controller with a heap of 256 MiB.
A first attempt, with 5,000 unfinished watch requests, showed nothing.

**Cause.** A request was charged by its compressed size, but is retained in decoded form until its reply is written.

**Fix.** The charge rises to the decoded size once the request is parsed. Batches of `MultiplexCalls` were already charged that way.

**The first fix was incomplete.** The charge was the size of the encoding, but the objects of a request with many short elements are larger. An independent model tester of the fix ended a controller that way in 4 of 4 runs.
A model fixer did the same with JSON requests whose connections closed at once, which returned their charge while they still waited to be parsed.

**Second fix.** `InventoryRequestLimiter` counts the elements and bytes of a request before it is decoded or queued, until its handler ends, whatever happens to the connection. All requests together get the limits of one.
The element limit of JSON applied to each of the three arrays, and now applies to their sum.

At first the server library still retained the decompressed bytes. An independent model tester exhausted the heap with them over 60 connections, since an eviction returns the charge before the connection closes.
The library now gets a holder that the call empties, so each event loop has at most one request that is not yet counted.

No other request has a repeated field, except `CallBatch`, which is decoded one call at a time. A `Topology` is never forwarded: peers get a validated change that fits the state limit.

**Rejected.** Charging the objects to the connection. At an estimated 200 bytes per link, a valid inventory near the limit would exceed the whole call memory and close its own connection.

**Test.** `UnfinishedRequestTest.compressedRequestIsChargedByItsDecodedSizeUntilTheReset`, `InventoryRequestLimiterTest` and `InventoryElementLimitTest`.

**Cost.** One size computation per gRPC request, and one scan of a JSON inventory; not measured.
