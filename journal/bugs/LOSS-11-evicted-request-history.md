# LOSS-11: requests that outlive the history (partly fixed)

The remainder was fixed later; see request-memory.md.

**Found by** an independent model tester of earlier bug reports.

**How it showed.** After 17 s of releases that changed nothing, retries took effect twice, and a cancelled reserve was created.

**Cause.** Refusals and successes shared one ring of 524,288 outcomes. The same releases filled the list of 131,072 cancellations.

**Fix.** A success that leaves the ring is kept until 131,072 newer successes exist, so refusals evict none of those.

**What remains.** A retry with neither a fence nor `retry_age_ms` can take effect again after 524,288 other outcomes, of which 131,072 succeeded. A cancelled reserve with neither
can be created after 131,072 other cancellations. Such a request has the same bytes as a new one with a random `request_id`. A state of bounded size cannot tell all used ids from
all unused ones, so it must either run some repetitions or refuse new requests. The Java client and the CLI send a fence, which the eviction horizon supersedes.

**Rejected by reasoning, not built.** A Bloom filter of evicted ids refuses ever more new requests. A limit of about 100 cancellations per second would keep each for 15 minutes,
but would refuse the releases of a program that names its reserve in every one.

**Test.** `RetryScenariosTest.refusalsDoNotEvictAppliedRequests` and `RequestHistoryTest`. In `known-issues/run LOSS-11`, the retries no longer take effect; it remains an expected failure for the cancelled reserve.

**Cost.** Up to 6 MiB in each copy of the state, and 2 MiB in a snapshot.
