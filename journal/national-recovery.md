# The catch-up of a controller with a million reservations

## Problem

A wiped controller took 22 s to become ready, with 1,300,000 reservations, 103,000 switches, no load and a flight recording: 5.6 s to start, during which a snapshot of 120 MB arrived over loopback, 5.6 s to load it, and 11 s to replay the log after it.
A snapshot followed each 2 to 2.9 times its size of log. With 180 MB, the replay could therefore have 4 million writes, or 30 s. Over a WAN, the transfer would add a round trip per 2 MiB.

## Changes

| Change | Gain |
|---|---|
| A snapshot after at most 80 MiB of log, or a third of its size, plus the stagger | The replay has at most 118 MiB. At 10,000 writes/s a snapshot of 3 s is written every 80 s, which is 4% of a core. States under 40 MiB are unaffected |
| Four chunks in flight while each arrives within 150 ms | By calculation, 90 chunks at 60 ms take 1.4 s of round trips and not 5.4 s |
| A replay tests no path against the view, which is stale then | 11% of the state thread's samples in the recording |
| The status checks paths in their encoded form, and scans the links off the state thread | 8% of those samples, and 10 to 50 ms of that thread per status call |

With all four, a wiped controller was ready in 13.2 s with 1,500 switches and a short log tail. The changes were not timed one by one.

The factor of two also guaranteed that a slow link finishes a transfer before its snapshot is replaced. So the shorter interval does not apply while a peer reads the snapshot.

## Rejected

- **A new snapshot for each wiped follower.** Writing it takes as long as replaying 50 MiB, and a plain restart gains nothing.
- **A fixed window.** On a slow link, heartbeats would wait behind 8 MiB.

The first version dropped a chunk that overtook another. The simulator reorders disk reads, and each reordering cost a retry of 500 ms.
