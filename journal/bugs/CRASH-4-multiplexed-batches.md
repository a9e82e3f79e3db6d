# CRASH-4, WRONG-14 and the streams of SECURITY-11: defects of `CallStream`

**Found by** independent model testers of load, of client histories and of the test suite.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| CRASH-4 | 16 batches of 70,000 calls ended a controller | A batch was decoded and started whole, uncharged | `CallBatchReader` decodes one call at a time. The batch and each call are charged, and calls wait for memory |
| WRONG-14 | Results came twice, or never | Sending re-entered the stream before its results were cleared | They are cleared first |
| SECURITY-11 | Half-closed, cancelled streams exhausted direct memory | The library releases only the messages that it delivers | A cancelled stream requests and discards the rest |

**Tests.** `CallStreamLimitsTest.batchStartsNoMoreCallsThanTheLimit` and `eachCallOfQueuedBatchesGetsOneResult`. The leak has only its reproduction.

**Cost.** Each call is parsed twice, first to find cancellations; not measured. Below about 512 MiB of heap, a stream runs fewer than 16,384 calls at once.
