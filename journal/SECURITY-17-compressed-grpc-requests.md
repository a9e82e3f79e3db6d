# SECURITY-17: compressed gRPC requests exhaust the heap

**Found by** a model fixer, from a lead that was left after SECURITY-16.

**How it showed.** A client sent `LoadTopology` requests of 1.3 MB, compressed to 20 kB, and read no reply. The 106th ended a controller with a heap of 256 MiB.
A first attempt, with 5,000 unfinished watch requests, showed nothing.

**Cause.** A request was charged by its compressed size, but is retained in decoded form until its reply is written.

**Fix.** The charge rises to the decoded size once the request is parsed. Batches of `MultiplexCalls` were already charged that way.

**What remains.** The charge is the size of the encoding, but the objects of a request with many short elements are larger. An independent model tester of the fix ended a controller that way in 4 of 4 runs.
`known-issues/run SECURITY-17` is an expected failure. A charge per element in `RequestMarshaller` was not tried.

**Test.** `UnfinishedRequestTest.compressedRequestIsChargedByItsDecodedSizeUntilTheReset`.

**Cost.** One size computation per gRPC request; not measured.
