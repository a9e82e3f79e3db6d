# Watches of a million reservations

## Problem

Found by reading the code. A watcher received the full state first, and then the changes since its capture, from a buffer of 65,536. At 10,000 writes/s, each with two events, that buffer wraps in 3.3 s.
A million reservations take longer to send, so the watcher would get the full state again and again. A restoration of 150,000 paths also overflowed the buffer of a watcher that was one second behind.

## Options

- **A buffer for the whole transfer** must hold minutes of changes if several watchers start together.
- **Read the live state in pages.** It needs no copy, but decodes all records on the state thread, once per watcher.
- **Send the changes during the transfer** (chosen), every 250 ms, and omit the records of the copy that they replace. Messages without a resume index already meant "incomplete", so clients need no change.

A watcher that is slower than the changes would never finish such a transfer, where before it got complete states. After one that overflowed, the next is therefore sent without changes.

The buffer was already bounded by a 64th of the heap. Its count now follows from that: 262,144 changes with 4 GiB.

## Load reads

A load read is limited to 5,000 switches, and a national region has 12,500. A higher limit would put more than 10 MB of samples within the 500 ms bound, and poll the whole network for one caller.
Load reads therefore have pages, each with its own age. The CLI adds the time since each page to the age that it prints.

## Cost

One watcher gets 1,300,000 reservations in 7 s, or 5.4 µs of controller time each: half to build the messages, and half to serialize them on an API thread. Eight at once, beside 2,000 requests/s on 5 saturated cores, had not finished after 70 s.

Watchers with the same grant now share a decoded change, and its API form for 50 ms. I expected 1.6 µs per event. 21 watchers at 2,000 requests/s still cost 6 µs per event, probably because each message then has only 30 events, and the state thread is polled for each.
There is no valid measurement without the sharing, so its gain is unproven. At 10,000 writes/s, 1,000 watchers of all reservations on 48 controllers would take up to 2.5 cores of each.

## A thousand watchers

**Cause.** Each watcher decoded, built and serialized every record by itself, on virtual threads, which are not preempted and had no limit. Eight of them needed about 45 s of controller time, and 25 s in the client, on cores that the load already filled.
A controller also accepted only 128 watches, and a watcher could not ask for less than all reservations.

| Change | Why |
|---|---|
| `id_prefix`, tested on the encoded record | A thousand watchers of everything would receive 250 GB |
| Watchers that start within 250 ms share a copy, at a million records | A copy has 4 MB, and 333 of them exceed the memory for calls |
| One pass over a copy finds the blocks of 256 slots that have any of its watchers' prefixes | A scan per watcher costs over 45 ms |
| Cooperative scans: a transfer prefers a block that another has just serialized | A cache of the whole state would take 250 MB, and a common start would make all wait for the slowest |
| Shared bytes stay valid while the record's faults, checked every 50 ms, are the same | Watchers become ready in bursts that are further apart than that |
| Transfers take turns on a quarter of the cores | They would starve the watchers that are up to date |
| All watchers poll together, at most 5,000 times a second in total | A poll every 10 ms by each would be 100,000 tasks a second on the state thread |

**Method.** `benchmarks/Watchers.java` beside `bench`: 1,000,000 reservations, 2,000 switches and 3 controllers, which share 5 cores with the emulator and both clients. The host's load average was 40 to 90.
That is 333 watchers per controller, 16 times as many as with 48. A filter is the id of a reservation, or that id without its last character, and matches 2,000 reservations on average. The controllers had the serial collector and a heap of 14 GiB, or 6 GiB in the first two rows.

| Build | Watchers: filtered, resumed, full | Requests/s | Last one up to date, s | Commit p99, ms: before, during, after |
|---|---|---|---|---|
| Before | 0, 0, 8 | 2,000 | 37 | 51, 325, - |
| A scan per watcher; the cluster was still rebalancing | 940, 36, 24 | 2,000 | Most not in 40 s | 5,063, 1,062, - |
| One pass per copy; bytes last 50 ms | 940, 36, 24 | 2,000 | 35, 5; no full one in 40 s | 147, 782, - |
| Final, beside a test that took one core | 968, 24, 8 | 2,000 | 36, 15; no full one in 40 s | 225, 899, - |
| The same | 968, 24, 8 | 1,000 | 53, 2; no full one in 58 s | 243, 7,828, 298; 5% failed |
| **Final** | 968, 24, 8 | 1,000 | 34, 3, 39 | 49, 636, 95 |
| Final | 968, 24, 8 | None | 14, 1, 18 | |
| Final | 0, 0, 8 | 1,000 | 28 | 18, 120, 64 |

In the bold run the median filtered watcher took 7 s, no request failed, no watcher needed a second full state, and all that keep a state equalled a later listing.
The run with failures spent 3.7 s of one 5 s sample in the collector, and two of the three heaps had shrunk afterwards. That suggests full collections; the collector was not logged then, and the next run, which was, had none.

**What this does not show.** The runs differ in load and noise, so no change has a gain of its own, and there is no like-for-like pair for eight full watchers. With fewer than three of those per controller, an event still cost it about 4 µs, against 5.4, so the sharing saves little there. The client needs about 3 µs per event, on the same cores.
Young collections took up to 227 ms during the transfers. A thousand *unfiltered* watchers were not run.

**Wrong guess.** I expected a filtered scan to cost 20 ms, and 333 of them to be harmless. Each record costs about two cache misses, and the scans delayed the full transfers, with which they take turns.

## An independent test of the sharing

A model tester that wrote none of it read the code of ffb99fb0, and watched three controller processes with TLS. Three tenants had the same 700 ids, and each id had one writer, which kept the expected state.
The watchers had a tenant's, an operator's or a reader's token, with and without `id_prefix`. Some kept their stream, some resumed on random controllers, some read slowly, and some started anew each time.
Each event was checked for its tenant, id, order and repetition, and against the replies before its stream. After each round of writes, every watcher had to equal the expected state.

| Run | Watchers | Rounds | Streams | Events | Violations |
|---|---|---|---|---|---|
| No faults | 48 | 5 | 579 | 198,451 | 0 |
| Four kills and four pauses | 48 | 8 | 1,349 | 207,670 | 0 |
| Eight changes of link delays | 498 | 4 | 9,063 | 516,394 | 0 |
| Control: a build that shares an encoding between grants | 48 | 1 | 309 | 64,038 | 2,115, and differing states |

Watches that resumed across the deletion and creation of a tenant got nothing of its predecessor, nor of the tenant `default`, which had used the same stored ids.
The state had at most 2,100 reservations, and the load was at most about 130 writes a second, so no run is known to have wrapped the buffer or ended a transfer for its memory.
