# WRONG-875: a small reserve removes the limits on an unconnected source

**Found by** an independent model tester of restores, before any release had the bug.

**How it showed.** A neighbor with 8 meters had two links from an unconnected source. Reserves of 1 Mbit/s took its free meters, after which meters of 1,800 Mbit/s led onto a link of 1,000.

**Cause.** `LostTrafficLimiter` required a free meter per entry link even for the limits that existed, and removed them otherwise. Admission did not count their meters.

**Fix.** An existing [limit](../lost-traffic.md#limits) needs no free meter, and a reserve that would take its meter gets `OVERLOADED`.

**Test.** `LostTrafficTest.reservesNeitherRemoveALimitNorTakeItsMeter`.

**Cost.** Each limit beyond the switch's headroom takes the meter of one reservation, until its source connects.

**Other places.** By reading, limits are also removed by a second break, and once more than 64 entry links exist. Both are part of [WRONG-750](WRONG-750-restore-overbooks-link.md).
