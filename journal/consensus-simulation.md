# Simulating the log

## Problem

The protocol rules had been model-checked only separately, and the code can differ from any model.

## Choices

- The production classes run unchanged behind `Scheduler`, `PeerChannel`, `PeerHealth` and `LogStorage`.
- Each seed enables a random subset of the fault kinds, since all of them at once keep a cluster from reaching the deep
  states. Batches, caches and snapshot intervals shrink to a few entries, so that ten simulated seconds reach every path.
- 92% of the seeds have 3 to 7 controllers, 7% up to 16, and 1% up to 48.
- Seeded bugs are source edits compiled in the test. Flags would have put them in production code, and faulty wrappers
  cannot express most of them.

## Results

Seeds 0 to 99,999 pass, with 58 million operations checked, in 7 minutes on 6 threads. The first 10,000 seeds had found
only a crash, on a read with an empty log, and gave false confidence. The rest needed more seeds or a script:

| Defect | Found by |
|---|---|
| Stale read after a clock step at the leader | Reading, then a scripted trace |
| Stale read with a lease across a membership change | One seed in about 70,000 |
| A stuck pre-vote blocks other candidates | A scripted trace |
| Restart stalls, because a repair was not yet durable | Four seeds in about 50,000 |
| A follower that diverged over several terms never catches up | One seed in about 25,000 |

Defects this rare suggest that others remain, so rerun a large range after any change to the protocol.
