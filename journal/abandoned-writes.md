# Writes whose caller has gone

**Problem.** A controller was paused, got a resize to 10 from a client with a 1 s timeout, and resumed after another
controller had resized to 900. The result was 10 in 8 of 8 trials. Only releases and refusals rejected older attempts.
The same gap let an abandoned release delete a reservation that was created or resized later.

An attempt carries `checked_index`, an index that its controller had applied while the caller still waited.

| Option | Result |
|---|---|
| Reject an attempt if any write of its id was applied after `checked_index` | Safe, but only one of N concurrent writes passes per commit. Not built |
| **Reject it if such a write's *first attempt* was logged after `checked_index`** | Chosen. A write that had reached the log before the check is concurrent. 600 concurrent resizes need two attempts each |
| Order writes by arrival time | Compares the clocks of controllers |
| Require `expected_revision` | Leaves a plain `curl` unsafe. It is offered for delays outside the cluster |

## Starvation

With 32 clients resizing one id, 427 of 1,025 writes on one controller needed four or more attempts. A client near the leader could
also defeat every attempt of a distant one, and no index distinguishes that from an abandoned write.

| Option | Result |
|---|---|
| From the third attempt, the leader exempts a write from the fence if it appended `checked_index` in the last 300 ms | Built in 366d07b, then removed. In a scripted test, an abandoned resize or release undid a write that began after its caller had left |
| **Once a retry is superseded, every controller defers new writes of that id until it ends, or makes no attempt for 300 ms** | Chosen. The fence has no exception, and the timeout affects only progress |

With 32 clients on one id and 3 controllers 20 to 67 ms apart, two runs of 10 s completed 3,786 and 4,489 writes with the first option, and 2,358 and 2,870 with the second.
No write failed; the slowest took 0.38 s and 0.45 s.

## Short pauses

The fence fixed the 1 s pause, but pauses of 300 and 100 ms still gave 10 in every trial, since only pauses of 500 ms
made a request suspect. Lowering that threshold would refuse requests after ordinary scheduling delays. After a short pause,
a write to a recently changed id now waits 50 ms, so that the closed connection of its caller is noticed.

Wrong guess: that this was enough. Still 24 of 24 trials failed, because the HTTP server did not report the close of an HTTP/1 connection
promptly. With a listener on the channel itself, 0 of 24 failed (pauses of 300, 100 and 50 ms).

## Cancellations

`cancel_request_id` could be one more entry in the request history, but that turns over in 9 s at 60,000 writes/s, while TCP
retransmits for minutes. Cancellations have their own bounded set, which ordinary writes do not evict.

A resize to the current bandwidth used to keep the revision, so a delayed write with that `expected_revision` would still
have passed. With `expected_revision`, it now creates a revision.

## Duplicated attempts

After a conflict, a controller may give a definite error. A second copy of that attempt could then find the capacity free and take
effect. The history now keeps rejected attempts too, so all copies share one result.

## As built at commit 9f978fd3

### Abandoned writes

A write whose caller has stopped waiting can still be on its way. A **fence** keeps it from undoing a later write of the same
reservation, switch or link. Get one from `GET /v1/fence` before each write, and send it in the header or gRPC metadata `netquorum-fence`.
The write is then safe from any delay. On `STALE_FENCE`, repeat it with a new fence. The Java client and the CLI do both.
A reservation that only crosses a link or switch is not a write of it, so a delayed removal reroutes it as a failure would. `accept-disks` makes all earlier fences stale.
To abandon a Java call, cancel or complete the future that the client returned; a timeout of `get` does not end the call.

A request without a fence is safe from every delay after it reaches the controller's host. Unless its cancellation arrives, its caller is assumed to wait
for 50 ms plus two round trips between that controller and the farthest one. A caller that still waits for a discarded write gets `OVERLOADED`, and can repeat it.
If the network or a proxy delays such a request, it looks like a new one. Two fields also guard against that.

| Field | Effect |
|---|---|
| `expected_revision` in a resize or release | The write fails with `REVISION_MISMATCH` unless the reservation has that `revision`. Of several writes with one `expected_revision`, at most one succeeds. Restoration also changes the revision, so read the reservation and decide again |
| `cancel_request_id` in a release | A reserve of that id with that `request_id` that arrives later has no effect, and gets `NOT_FOUND`. This also holds if the release itself gets `NOT_FOUND`. The cluster [remembers](request-memory.md#retries) that for at least 15 minutes |

To recover from a crash without leaking a reservation, store the id and a `request_id` before you send a reserve. After the
restart, either repeat the reserve with that `request_id` and its `retry_age_ms`, or withdraw it. Repeat this release until it returns success or `NOT_FOUND`:

```sh
curl -X DELETE "$URL/v1/reservations/r1?cancel_request_id=$REQUEST_ID"
```
