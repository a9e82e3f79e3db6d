# Following the topology without a stream (ends WRONG-39)

**Problem.** A gRPC library buffers a stream's messages, so a slow watcher read link states that were 22 s old, labelled 199 ms.
[The bug's record](bugs/WRONG-39-slow-grpc-watcher-gets-old-states.md) shows that the controller can neither see nor correct that.

**Decision.** A unary read that waits. The client asks for each reply, so at most one exists, and it is read after the wait.

**What counts as a change.**

| Option | Result |
|---|---|
| The feed positions that the token already has | Rejected by reading: a feed advances for every switch of its owner, so a poll of one link would return at each event of the region |
| The last reply, kept per client at the controller | State for each client, and lost at a failover |
| **A 64-bit hash of the reply's links and states, in the token** | 12 more characters. It works at any controller, since link indexes are equal on all of them |

The hash is a sum, so it is independent of the order of the links. It costs one mixing step per link in a read that already visits each link.

**Sharing.** A loop for each poll, as watches have, would take 200,000 snapshots per second on the switch thread with 2,000 polls in a storm. Polls of one scope
therefore share a loop, and the period grows with the number of scopes, which bounds all loops at 10,000 snapshots per second. The loop reads without a token.
A replica that is behind the session would then look changed, so each poll first reads once with its own token.

**Memory.** A waiting poll holds no allotment of large-reply memory and no read permit. Otherwise 100 idle polls of the whole network would block all listings.

**Java.** The automatic session runs one read at a time and is shared by all scopes, so a poll in it would block other reads and compare against another scope's reply.
The client drops the wait from a request without its own token.

**A mistake.** `SessionGate` bounds the wait for a lost position per token text. With the hash in that text, sessions with equal positions no longer shared one wait.
`SessionSimulationTest` noticed it, because its seeded bug took another course. The gate now keys on the token without the hash.


**A race in the test's setup.** `TopologyLongPollTest.cancelledPollsFreeTheirSlots` timed out after 300 s in one CI run, in its loop that sends polls until one is refused.
The setup restored the link and took the token of the first reply that was `UP` and not damped. A link is `UP` before its probes return, and the hash covers `verification`
and `verified_mtu`. With the token of a `PENDING` reply, each poll correctly returns at once when the link is `VERIFIED`, so the slots never fill.

| Experiment | Result |
|---|---|
| Restore a link, without added CPU load | 0 of 6 first `UP` replies were `PENDING` |
| The old setup, with 16 busy threads on 8 cores | 6 of 40 tokens were of a `PENDING` reply |
| The loop with such a token, stopped after 10 s | 103,200 polls, all answered, none refused |
| The loop with the token of a `VERIFIED` reply | 1,100 polls in 70 ms: 1,024 waiting and 76 refused |

The setup now also waits for `VERIFIED` and the largest MTU. The assertions, the timeouts and the controller are unchanged.
The CI run did not record its token. Its exception, an interrupted synchronous read, is consistent with that loop and not with the wait after the cancellation.

## As built at commit 9f978fd3

### Watches

`WatchTopology` (gRPC) suits the Java client, and scopes that are too large to read at each change. It sends the whole scope, then the links that differ from what it has sent.
`incomplete` marks a message that could not hold all of them. A message without links renews the age
every 200 ms. The controller sends nothing while the stream's HTTP/2 window is full: afterwards it sends the net change, and after
60 s of that the watch ends with `OVERLOADED`. The window holds thousands of messages, which [age in the client](../docs/api.md#following-changes). A stale link ends the watch with `STALE_VIEW`; with `partial=true`
it is sent with the state `STALE`. A message that exceeds the age bound while it is encoded ends either kind. To
resume, watch any controller with the last token: the whole scope is sent again, and is no older. The first message of
every watch has `reset`: discard the links of earlier messages, since some may have been removed meanwhile.

A link that is removed from the inventory, or leaves the watched region, is sent with the state `REMOVED`. If the watched port, switch or region
itself no longer exists, the watch then ends with `NOT_FOUND`.

Changes are collected every 10 ms, plus 1 ms per 1,000 links in the scope. Watches read the local replica.
