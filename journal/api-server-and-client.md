# One API port, and a client that leaves a paused controller

## HTTP/JSON

The problem: one schema must be served as gRPC and as JSON that scripts can use. Protobuf's standard JSON mapping
prints 64-bit integers as strings, so `bandwidth_mbps` would be `"100"`, and transcoding would have given gRPC status
codes where the API promises reasons and 409.

| Option | Result |
|---|---|
| Armeria's transcoding with `google.api.http` annotations | Not built: it uses the standard mapping and its parser's messages |
| One HTTP handler per route | Not built: a second copy of every service |
| A route table, a descriptor-driven JSON reader and writer, and a local call to the gRPC handler | Chosen: services, metrics and cancellation are shared |

What the first tests found:

- An oversized gRPC request ended as `UNKNOWN` without a reason, which a client must treat as "may have taken effect".
  The library wraps the size error, so the handler now looks at the root cause.
- An unknown gRPC method fell through to the file service and got 405, which the client retried until its timeout.
- The library refuses a path with a `..` segment, even percent-encoded. Such ids go in the query instead.
- The library logged cancelled calls with stack traces: 2,591 lines in one 30 s run. That reporter is off.

## Failover

A paused or partitioned controller closes no connection, and a healthy one may take 5 s to answer.

| Option | Result |
|---|---|
| An attempt timeout alone | Every call sent to a paused controller waits 6 s. Kept as the backstop |
| Hedged requests | Not built: they add load exactly when the cluster is slow |
| HTTP/2 pings | Not built: gRPC's minimum interval is 10 s, and a ping says nothing about a quorum |
| A status probe after 750 ms of silence on a connection with calls in flight | Chosen: free under load, and about 2 s to leave a paused controller |

Wrong guess: silence identifies a faulty controller. A cold client started at 25,000 calls/s was itself the slow party;
its probes expired and it cancelled and repeated thousands of calls. A call now moves only if some other controller is
not silent.

## Cost

One client process with 48 channels, open loop, against 48 API servers with a stub service in one other JVM, on a
shared 32-core machine. Consecutive 10 s intervals of one run, before the rule above:

| Interval at 25,000 calls/s | p50 | p99 | Client CPU per call | Server CPU per call |
|---|---|---|---|---|
| First (cold) | 2,458 ms | 5,723 ms | 258 us | 233 us |
| Second | 0.38 ms | 2.9 ms | 77 us | 47 us |
| Third | 0.39 ms | 1.8 ms | 77 us | 52 us |

A controller's share of 20,000 calls/s is 420/s, too few to batch or to warm up quickly. Four servers ran side by side
at that rate, once, on the same busy machine. Process CPU per call:

| Server | 0-10 s | 10-20 s | 20-30 s | Mean of 30-70 s |
|---|---|---|---|---|
| Armeria's gRPC service (chosen) | 2,174 us | 1,071 us | 1,421 us | 330 us |
| The same with only the C1 compiler | 1,062 us | 512 us | 676 us | 592 us |
| Armeria with hand-written unary framing, no metrics | 2,154 us | 1,055 us | 833 us | 296 us |
| grpc-netty, no metrics and no HTTP/JSON | 1,595 us | 866 us | 397 us | 265 us |

The guess was that Armeria's gRPC layer is the main cost. It is not: a bare grpc-netty server saves only a fifth when
warm, and cannot share its port with HTTP/1.1. Warm-up matters more, since 48 JVMs on one machine each pay it; a
measurement needs at least 30 s of load first.

## The JDK client's cleartext upgrade to HTTP/2

`StatusTest` failed once because a `GET /metrics` got no response until the connection closed. Six threads then repeated that request for 30 s on a
busy machine, each time with a new JDK `HttpClient`:

| Build | Protocol | Succeeded | No response in 5 s, or a framing error |
|---|---|---|---|
| 0f80cf2 | Upgrade to HTTP/2 | 3,481 | 25 |
| a959244 | Upgrade to HTTP/2 | 3,586 | 24 |
| a959244 | HTTP/1.1 | 5,683 | 0 |

Whether the client or the server loses the bytes is not known. The cluster tests that are not about the protocol now use HTTP/1.1, with the same assertions.
