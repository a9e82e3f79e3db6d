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

## As built at commit 9f978fd3

### Java client

The artifact `org.netquorum:netquorum-client` depends only on `netquorum-api` (the generated classes), gRPC, its Netty transport (with Netty 4.2 or a recent 4.1; the tests use 4.1.138) and protobuf.

```java
try (NetquorumClient client =
    NetquorumClient.newBuilder(urls).setAuthorityCertificate(pemFile).setToken(token).build()) {
  Reservation reservation = client.reserve(request);  // or reserveAsync
}
```

| Topic | Behavior |
|---|---|
| Errors | `NetquorumException.getReason()`, and `getControllerUrl()` for the controller that was asked. If no controller can be reached and no write was sent, the reason is `NO_QUORUM`. A call with an unpaired surrogate in a string gets `INVALID_ARGUMENT`, unsent |
| Retries | Transient errors are retried with one `request_id` and their `retry_age_ms` for 15 s; `withTimeout` and `withSingleAttempt` change that. An attempt ends after 6 s, unless its reply keeps arriving. Operator writes are not repeated after an unknown outcome |
| Calls in flight | A client sends a controller up to 512 calls, plus as many as that controller answered in about the last second. Up to 4,096 reservation calls that the controller has read, such as those that wait for a switch, do not count; each of those answers lowers that number by 8. Each method, such as `reserve`, may always have 64 calls in flight. Others wait in the client, releases and status reads first. If that queue has moved for 2 s and still grows, a new call gets `OVERLOADED` at once if it would wait over 100 ms. Waiting calls get it after half of their remaining time, or after 500 ms while that keeps happening. `withSingleAttempt` sends at once |
| Retry budget | A client has 16,384 retries after `OVERLOADED`, and regains one per 10 successful calls. Without one, the call fails with `OVERLOADED` at once; a write with an unknown outcome is retried every 1 to 2 s instead |
| Failover | Calls go round-robin to healthy controllers, and to a degraded one only if there is no other. One that is silent for 750 ms is probed, and loses its calls if it is not ready or does not answer in 1 s. Then all others are probed at once. The controller of a partial watch is probed about once per second |
| Addresses | A URL may have a name, an IPv4 address or an IPv6 address in brackets. Each address of a name counts as a controller. Names are resolved every 30 s, and every second while an address fails; the JVM caches answers for `networkaddress.cache.ttl`, by default 30 s |
| Connections | The client uses the proxy in `https.proxyHost`, if any; the proxy then resolves the name, which counts as one controller. After an unanswered probe, or 2 s of probes that say "not ready" or `NO_QUORUM`, new calls use a new connection, which a load balancer can send elsewhere; watches follow once it is ready. A partial watch with an `inventory_age_ms` over 5 s also resumes when a probe says "ready". The client closes a connection that has delivered nothing for 13 s, despite a ping |
| Multiplexing | After 16 calls to a controller, reservation calls share one `MultiplexCalls` stream |
| Locality | `withPreferredControllers(urls)` uses the others only while none of these is healthy |
| Session tokens | `getTopology` and `getLoad` never go backwards, and `getTopology` is no older than what `watchTopology` has delivered. Each runs one attempt at a time per client, and its timeout includes the wait (`OVERLOADED`); a request with its own `session_token` runs at once |
| Paging | `forEachReservation`, `forEachLink` |
| Watches | `watchReservations`, `watchOwners` and `watchTopology` resume on another controller. Discard local state when a message has `reset`. A topology message's ages include its time in the client; only the `REMOVED` that ends a watch can be older than 500 ms |
| Threads | Futures complete on an I/O thread, so their callbacks must not block. A watch's consumer may block |
