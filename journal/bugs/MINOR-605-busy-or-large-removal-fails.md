# MINOR-605: a busy link is never removed, and a large removal fails at followers

**Found by** an independent model tester of the limits. With 100,000 reservations and 1,500 new ones per second, three removals got `OVERLOADED`. With 35,000 detours of 300 hops, a follower answered `OUTCOME_UNKNOWN`.

**Cause.** The leader searches for at most 256 reservations that are newer than the plan, and every new plan took as long as the first. The whole plan was one peer message, of at most 16 MiB.

**Fix** (version 5). [Batches](../large-removals.md) bound each message, and leave a small last plan. After an incomplete plan, the leader defers new paths on the link for up to 1 s.
Detours of more than 8 million hops, counting 16 more for each, get `INVALID_ARGUMENT` before anything moves, with the advice to drain.

**Not achieved.** The 35,000 long detours are refused, not made. They have 11 million such hops, and on 4 shared cores only 44 and 36 of their 56 batches committed within the 55 s of a change.

**Tests.** `LargeRemovalTest`. Only the reproduction covers the limit, and the ages of links.
