# TEST-521: unread calls leaked buffers in the test process

**How it showed.** The job `cluster` logged one Netty `LEAK` of a read buffer in two runs. No test failed.

**Cause.** `ClientLimitsTest` starts gRPC calls on plain channels, and never requests their messages. gRPC retains the received ones after the connection has closed, until they are requested.
Neither a controller nor the Java client was involved.

| `ClientLimitsTest` with `-Dio.netty.leakDetection.level=paranoid`, one run each | Reports |
|---|---|
| Before | 475 |
| First attempt: cancel each call before its channel is shut down | 469 |
| **Fix:** request all messages after the shutdown | 0 |

The cancellation presumably never reaches the stream, since the controller has closed the connection by then.
