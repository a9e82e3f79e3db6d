# WRONG-42: pipelined writes get HTTP 503 and take effect

**Found by** an independent model tester of the API. The fix of [WRONG-19](WRONG-19-pipelined-requests.md) exposed it.

**How it showed.** Of 1,000 pipelined reserves, all that had not ended after 60 s got `503 OUTCOME_UNKNOWN`, and many of them took effect.

**Cause.** `HttpErrors` kept the server library's status for a timeout, which is that of errors without effect. And the timeout included the wait in the pipeline.

**Fix.** Every server error of the library is `504 OUTCOME_UNKNOWN`. The timeout of a pipelined request starts when the requests before it have ended.

**Tests.** `ApiServerTest.timeoutOfAStartedWriteGetsStatus504` and `timeoutOfAPipelinedRequestExcludesItsWait`.

**Cost.** A pipeline can last 60 s per request, as sequential requests can.
