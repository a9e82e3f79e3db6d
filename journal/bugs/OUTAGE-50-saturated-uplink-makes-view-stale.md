# OUTAGE-50: a follower's saturated uplink makes its switches stale

**Found by** an independent model tester, as a lead: 16 s of `STALE_VIEW` with an uplink of 1 Mbit/s.

**How it shows.** The slow uplink alone caused no refusal. Once that follower forwarded an inventory of 3 MB to the leader, its switches were stale on and off for the 30 s observed:
9 of 66 reads were refused with a queue of 20 ms on the link, and 13 of 48 with one of 400 ms. The write did not complete in that time. No reply was wrong.

**Cause,** inferred from those runs. The upload, the echoes to the switches and the feed share the link, so queueing and retransmissions take the reports past the age bound.

**Fix.** The controller does not know the bandwidth, but it sees the queueing delay: the time by which a chunk commits more slowly than the fastest one. `ChunkSizer` starts at 4 KiB, at most doubles,
and aims at 60 ms. It sends larger chunks only to finish within 45 s. In the script, the chunks settled at 5 to 7 KiB, and all 266 reads of three runs succeeded.

| Failed attempt | Result |
|---|---|
| Taking every delay for queueing | In a model with 200 ms of jitter, 7 MB took 21 s instead of 8 s, beyond a client's timeout. With the jitter estimate it takes 9 s |
| Accepting the delay as latency whenever the deadline set the size | The chunks grew to 143 KiB, and 5 of 22 reads failed |
| Correcting the size in full proportion to the delay | It oscillated at 62 kB/s |

**Test.** `SlowInventoryUploadTest` and `ChunkSizerTest`.

**What remains.** The deadline takes precedence, since the load would otherwise never succeed; `uploadThatNeedsTheWholeLink*` is an expected failure. And the chunk that exhausts a shaper's burst is sized for the faster link that the burst imitates.

**Cost.** A large load takes about five more commits, and longer on a slow link.

**Why no size fixes the remainder.** In that test, the data alone takes over 40 s. Chunks that queue for under 0.5 s add over 80 commits of 0.3 s, in which the link idles. A fix needs several chunks in flight, or compression; neither was built.
