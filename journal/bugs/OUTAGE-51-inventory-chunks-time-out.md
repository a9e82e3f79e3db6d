# OUTAGE-51: inventory chunks time out on slow links

**Found by** an independent model tester of the recent fixes.

**How it showed.** Five controllers each sent at most 2 Mbit/s. A load of 800 kB failed after 13 to 24 s, and so did 95% of the concurrent reserves.

**Cause.** A chunk of 256 KiB took 4.2 s to reach four followers. That replaced the leader after 2 s, and the origin sent a second copy after 4 s.

**Fix.** The first chunk has 32 KiB. Each further one has the size that the throughput of its predecessor commits in 1.5 s, from 32 to 256 KiB.

**Test.** `SlowInventoryUploadTest`. In the tester's script, the load took 27 s, and 25 of 270 reserves failed meanwhile.

**The fix was incomplete.** Another tester gave the shaper a burst of 256 KiB. The load then failed in 2 of 4 runs, with 32 to 96% of the reserves. By reading, the first chunk fits the burst, so the second has the largest size.
The sizing of [OUTAGE-50](OUTAGE-50-saturated-uplink-makes-view-stale.md) replaces this one. With that burst, the load succeeded in 3 of 3 runs. In the last, which had the final sizing, 16 of 184 reserves got `STALE_VIEW`, and in the others none. The chunk that exhausts the burst takes 1.7 s; that remainder is open, and `chunkThatExhaustsAShaperBurst*` is its expected failure.

**Cost.** A large load takes one or two more commits. If every commit takes over 1.5 s for another reason, the chunks stay small, and a load of over 1 MB times out.
An independent model tester saw more on a busy host: in 2 of 5 runs, 207 of 483 and 74 of 229 reserves failed, and once the load itself. The cause of that was not examined.

**Failed attempt: slow growth.** Above 16 KiB or 1/32 of the upload, a chunk grew by the fraction of 250 ms that a commit took, and by at least an eighth.
In the model, the chunk that exhausts the burst then took 0.5 s instead of 4.2 s. Without the exemption of 1/32, a rise of the latency was no longer detected, and 7 MB took 45 s.
Real processes showed no gain for the other writes, so it was dropped. The set-up was five controllers with 2 Mbit/s and a burst of 256 KiB, and 800 kB loaded at the leader, on a host with a load average of 30 to 90.

| Code | Loads that succeeded | Runs with `STALE_VIEW` | Slowest reserve per run |
|---|---|---|---|
| 0.4.0 | 0 of 4 | 0 | 1.3 to 2.6 s |
| Slow growth | 2 of 5 | 2 | 2.4 to 4.2 s |
| Slow growth, and the fix of [OUTAGE-923](OUTAGE-923-leader-change-ends-upload.md) | 3 of 3 | 2 | 2.0 to 5.1 s |

The first row also lacks all other changes since that release. The failed loads were `OVERLOADED`; the two whose message was recorded had used up their attempts, as in OUTAGE-923.
