# TEST-1 and TEST-2: the benchmark and limit tests

**Found by** an independent model reviewer of the tests.

| Test | Problem | Change |
|---|---|---|
| `ReferenceBenchmarkTest` (TEST-1) | Its phases had been reordered, so that no drain followed a healed partition | The order is restored. The benchmark repeats a drain that is refused for lack of a majority, for a bounded time |
| `ReferenceBenchmarkTest` (TEST-2) | A host that knew no leader at one instant skipped its fault | It asks until the time of the fault |
| `ClientLimitsTest` (TEST-2) | Any failed reserve counted as the state limit | Transient errors are retried, and any other refusal fails the test |
| `TokenReplicationTest.briefContactsWithTheLeaderDoNotKeepARevokedTokenValid` | It expects that c3 never confirms, but a peer's report can deliver the revocation. An unrelated change of the random sequence made that happen | The reports' tables are withheld too |

`BenchClusterTest` and `FailureScenariosClusterTest` are unchanged. They assert promised rates and ages in real time, so a host that stalls can fail them, and any change that prevents that would weaken them.

None of this has a cost for the product.
