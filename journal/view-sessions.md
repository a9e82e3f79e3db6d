# Keeping a session in step with the true history

## Problem

Tokens kept each feed monotonic, and ages covered what switches had confirmed. Users still saw three things go wrong.

| Symptom | Cause |
|---|---|
| A 20 ms outage between regions read UP, DOWN, UP, DOWN, UP | A link's state combined two feeds at different times. The history check even accepted this. |
| UP, UNREACHABLE, UP across a partition | No switch confirms UNREACHABLE. It is true only while its reporter is the owner, yet the watermark kept it fresh. |
| A removed link with an age of 159 ms, and `NOT_FOUND` for a new one | No age covered the inventory. |

The simulation missed them because it used no tokens, skipped UNREACHABLE, always told a replaced owner, and never changed the inventory.
`SessionSimulationTest` does all four. Before the fix, of 20 seeds, 16 had a session regression, 16 a false UNREACHABLE, 20 an
inventory older than the age, and 11 a wrong `NOT_FOUND`.

## One outage, two ends

| Option | Result |
|---|---|
| The owner delays each recovery by 100 ms | Rejected on paper: it fails as soon as the other feed is later than that. |
| Ignore the late DOWN | Rejected on paper: if it was a real second failure, the state must change back on a timer, which tokens cannot order. |
| Owners agree on a version of the link | Rejected on paper: two owners that cannot reach each other never agree. |
| Read DOWN until the other end's watermark passes the failure | Safe, but `age_ms` must reach back to the watermark before the outage, which doubles it. With 20,000 changes a second on 4,800 links, a session that moved between controllers had a median latency of 567 ms and ages up to 468 ms (simulated), and an occasional read of the whole network was refused. |
| The same, but a failure of the other end ends the wait | Built in 6e5e37d, then removed. The same storm with both ends reporting: 17 ms and 244 ms. But 1 of 1,200 seeds showed an outage twice, and outages that one end detects kept the figures of the previous row. |
| **A read waits before it shows the recovery from a failure that its token covers** | Chosen. Both storms: 245 ms and 243 ms, with no refusal. 4,000 seeds pass. |

Matching cannot be made exact. An outage that only end A detects, followed by one that B reports first, gives the same reports as one outage that both detect, since
the time of a failure is known only to within a probe period. Only a later confirmation tells them apart.

The chosen wait is bounded because a token covers no failure that arrives during the read. It ends when both watermarks pass the receipt of the
failure, which any fresh watermark does within 500 ms. Its price is that a session or watch of many links is slowed to one reply per watermark age while
any of them has outages shorter than that. A watch could instead omit such links, but its `age_ms` would then not cover them.

Reports number failures in four spare bits, because a feed may drop the only report in which a port was down. Path computation does not wait.

## What only the log knows

The inventory and the epochs are verified by periodic linearizable reads. The leader's heartbeat would cost nothing, but a deposed leader on the minority side also sends it.

Letting the owner withdraw UNREACHABLE when it loses its quorum was the other option. It would also hide dead switches from the status during every
election, so the reader applies the age instead.

## `quorums_intersect`

The flag said that a reply had every acknowledged event. An event is readable before it is acknowledged, so two replies with the flag could still
be in the wrong order. Making it mean an order needs a write-back round in each read, which a token achieves without a message. It was removed.

## As built at commit 9f978fd3

### Sessions

Controllers learn of an event at different times, so two reads are ordered only if they belong to one session.

| Client | How it keeps a session |
|---|---|
| Java | Automatically. `getTopology` is at least as new as earlier reads and as every message that the client's watches have delivered. A watch starts no earlier than the last read, but a later read can overtake a message in transit. |
| HTTP with a cookie jar, such as a browser or `curl -b jar -c jar` | Automatically, by the cookies `netquorum_topology_session` and `netquorum_load_session`. A jar sends them only to the same host name. |
| Any other, or HTTP with several host names | It sends the `session_token` of the previous reply. |

A request with its own `session_token` is not part of the automatic session. A token of another cluster starts a new session.

A session sees an outage once, although both ends of the link report it. If the session may have seen the link fail, a read or watch that would show
the recovery waits until both ends have confirmed their ports since the failure. The wait ends about 250 ms after the failure, and at most
about 500 ms after it, so only shorter outages cause it. It never causes a refusal. While many links flap that fast, a session that reads them
all gets about four replies or watch messages per second. Reads of other links, reads without a token and path searches do not wait.
