# Following the topology without a stream (ends WRONG-39)

**Problem.** A gRPC library buffers a stream's messages, so a slow watcher read link states that were 22 s old, labelled 199 ms.
[The bug's record](WRONG-39-slow-grpc-watcher-gets-old-states.md) shows that the controller can neither see nor correct that.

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
