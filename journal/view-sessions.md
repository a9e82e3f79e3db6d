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
| Read DOWN until the other end's watermark passes the failure | Safe, and it is what outages that one end detects get. With 20,000 such changes a second on 4,800 links, a session that moved between controllers had a median latency of 567 ms and ages up to 468 ms (simulated), and an occasional read of the whole network was refused. |
| **The same, but a failure of the other end ends the wait** | Chosen. The same storm with both ends reporting: 17 ms and 244 ms. |

Reports count failures in four spare bits, because a feed may drop the only report in which a port was down. Path computation still uses the raw states.

Two controllers end such a wait at different times. A token therefore names its issuer, and a session that arrives from elsewhere is not shown
an outage that had been reported before its arrival and has ended at one end; it waits instead.

The first version failed 7 of 500 seeds. A late report of a replaced owner gave an old outage a new number but kept its time, so it looked new to
an arriving session. Also, an outage at one end was matched with the next outage at the other. Failures whose preceding watermarks are over 120 ms apart
are now not matched once the first has ended. 1 of 1,200 seeds still fails, by such a mismatch of outages 200 ms apart. Never matching would remove it, at the cost in the
fourth row for every storm, which on a loaded cluster means refused reads. The manual states the exception.

## What only the log knows

The inventory and the epochs are verified by periodic linearizable reads. The leader's heartbeat would cost nothing, but a deposed leader on the minority side also sends it.

Letting the owner withdraw UNREACHABLE when it loses its quorum was the other option. It would also hide dead switches from the status during every
election, so the reader applies the age instead.

## `quorums_intersect`

The flag said that a reply had every acknowledged event. An event is readable before it is acknowledged, so two replies with the flag could still
be in the wrong order. Making it mean an order needs a write-back round in each read, which a token achieves without a message. It was removed.
