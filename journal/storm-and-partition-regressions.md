# Two regressions with 48 controllers

**Problem.** [Against 0.4.0](figures-after-overload-fixes.md), paths stayed on flapping links (OUTAGE-22), and the writes in the partition took twice as long (OUTAGE-171).

**Method.** The phases of `scale-run 7202` on 32 otherwise idle cores, with a sampler of threads and logs. Three pairs of builds alternated, each pair on another machine, so only the columns of one pair compare. The third pair ran only the storm.
Cells list the runs in order. **No column is the released build**, which has the windows of "Before", the exemption of Y, and neither of the two features.

| Build | Window for flapping links | Limit of the urgent minimum | Writes leave their window in a takeover | Deferred confirmations | Longer late batches |
|---|---|---|---|---|---|
| Before (3eb0a11e) | Background | 4 bases | Yes | Yes | Yes |
| A | Urgent | 4 | Never | No | No |
| X | 64 per controller | 2 | Yes | Yes | No |
| Y | 64 per controller | 2 | After a timely commit | No | No |
| Z | 64 per controller | 4 | After a timely commit | No | Yes |

| | 77f92c15 | A | X | Y | Before | Z |
|---|---|---|---|---|---|---|
| Wait for the host, s | 99, 1, 1 | 4, 1, 1 | 41, 2, 1 | 5, 1, 1 | 482, 1, 1 | 1, 1, 43 |
| The storm replaced the leader | At its end, no, no | Yes, yes, no | Yes, yes, yes | Yes, yes, no | Yes, yes, no | No, no, yes |
| Of 1,000 paths, left on flapping links | 523, 0, 0 | 453, 344, 0 | 580, 215, 317 | 471, 269, 0 | 863, 204, 0 | 187, 0, 595 |
| Restored p99, s | 29.8, 22.9, 23.9 | 25.1, 21.0, 16.8 | 27.6, 20.0, 19.4 | 22.0, 20.1, 18.0 | 29.4, 13.3, 11.6 | 18.9, 12.7, 29.4 |
| Storm: installed p50, s | 3.8, 1.7, 1.7 | 3.9, 3.8, 2.9 | 4.0, 2.4, 2.4 | 3.1, 2.5, 2.0 | 4.7, 1.9, 1.1 | 3.1, 2.1, 4.1 |
| Storm: failed, % | 19.5, 0, 0 | 18.3, 1.5, 0.5 | 1.5, 0, 0 | 0.4, 0, 0 | 60.5, 0, 0 | 0.3, 0, 3.1 |
| Partition: failed, % | 80, 66, 48 | 41, 32, 32 | 65, 48, 36 | 48, 43, 42 | | |
| Partition: installed p50, s | 3.5, 2.7, 1.7 | 2.1, 1.4, 1.3 | 4.7, 3.5, 2.7 | 2.5, 2.7, 2.0 | | |
| Committed writes outside the windows | | 400, 300, 400 | 1,000, 1,500, 1,600 | 400, 400, 400 | | |
| After healing: failed, % | 33, 21, 6 | 19, 2, 2 | 34, 20, 11 | 15, 25, 16 | | |

## The partition

**The exempted writes delayed the others.** On a saturated machine the exemption adds a queue and no capacity. Y is faster than X in every pair, and fails about as many.
The exemption now needs a commit within 250 ms, so it remains for hosts with spare CPU time. A, which has none, looks better than Y, but ran on a machine that was also faster before the cut. Those two were not alternated.
The required 21% and 4% are still missed. The two reads of a takeover were not changed: the median takeover took 2.4 to 2.7 s in Y, against 3.9 to 5.8 s in 0.4.0.

## The storm

**Paths stay when the storm replaces the leader, whatever the window.** All 10 runs with a new leader during the storm left a fifth or more. Of the 8 others, 6 left none. A slow host may cause both, but five of those 10 waited under 3 s for it.
In the three runs that logged the reason, the neighbors degraded the leader for 170 to 220 ms of extra round-trip delay, twice within 4 s of the storm's start. Its successor owns switches, whose thread takes 0.2 cores instead of 0.08. Up to 19,000 moves were then outdated.

**This is not fixed.** The next attempt is to keep a leader whose delay comes from its role when all controllers are short of CPU time. That must not keep a [leader on a slow host](where-the-time-goes.md).

## Wrong guesses

| Guess | Result |
|---|---|
| The background window is too narrow | Wider ones made writes slower, and finished in no run with a new leader. Without one, the p99 was 25.6 s and over 30 s in Z, against 28.7 s. Not kept |
| A limit of two bases loses no throughput | The spine returned no sooner in X and Y than with four. Not kept |
| Deferred confirmations pay with 48 controllers | X restored no sooner than Y. Removed |
| Longer late batches do | Not timed alone; both regressions remain without them in X. Removed, since no run has shown a gain |

`standard-run` was not repeated without the two features.
