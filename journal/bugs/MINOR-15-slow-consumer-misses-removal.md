# MINOR-15: a slow Java consumer missed the removal of its link

**Found by** an independent model tester of the fixes of WRONG-3 and MINOR-14.

**Cause.** A change that has passed the age bound waits for the next message, but none follows the removal of a watch's scope.

**Fix.** That last message is delivered at any age, which `age_ms` states.

**Test.** `TopologyChangeBufferTest.removalThatEndsTheWatchIsDeliveredWithItsTrueAge`.

**Cost.** `age_ms` of that message can exceed 500.
