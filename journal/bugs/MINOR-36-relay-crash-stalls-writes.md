# MINOR-36: a silent relay stalls writes under a raised W (open)

**Found by** an independent model tester of the core.

**How it shows.** With nine controllers in three regions and W = 7, the slowest write took 0.25 to 0.32 s after 7 of 12 silent failures of one follower. With W = 5 it took at most 0.08 s. No write failed.

**Cause,** by reading. The policy's slack counts controllers, but a silent relay also withholds the acknowledgements of its region. The leader bypasses it after 100 ms and two round trips.

**Fix.** Not attempted. A slack of a whole region would keep W lower, and so make all reads slower.

**Test.** `known-issues/run MINOR-36` is expected to fail.
