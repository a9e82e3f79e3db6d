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

## Loading in parallel

On 48 machines at 10,000 writes/s, a wiped controller still took 35 s, and restarted ones 23 to 33 s. The snapshot thread had used about 20 s of CPU, four times as much as here, and the state thread 5 s.
A third of the load is parsing, a quarter the index, and the rest storing and booking. `RecordLoader` runs these as a pipeline on three threads. Labels follow in a last pass, since a wrapped scope reads the index.

| Reading 208 MB with 1,298,000 records in a new JVM, alternately, ms | | | |
|---|---|---|---|
| One thread | 4,970 | 5,567 | 5,225 |
| Three threads | 2,627 | 2,788 | 2,309 |

The same wiped controller was ready in 16.1 s before and 12.8 s after, of which 6.5 s were the replay. On those machines that suggests about 25 s, which still misses the target of 15 s.
Storing the record pages themselves would remove the parsing, but ties the snapshot format to the memory layout.

`add-controller` took 10.3 s at this size, before the parallel load.

## Rejected

- **A new snapshot for each wiped follower.** Writing it takes as long as replaying 50 MiB, and a plain restart gains nothing.
- **A fixed window.** On a slow link, heartbeats would wait behind 8 MiB.

The first version dropped a chunk that overtook another. The simulator reorders disk reads, and each reordering cost a retry of 500 ms.
