# OUTAGE-52: the repair of a restarted switch takes quadratic time (regression of WRONG-44)

**Found by** an independent model tester of that fix, on Open vSwitch. With 8,000 `INSTALLED` and 8,000 narrower `DOWN` matches, a restart blocked the owner for 5 s, and its other switches went stale.

**Cause.** Each urgent entry compared its match with every narrower one that was not urgent. It also made only one of them urgent per round trip.

**Fix.** `IngressOrder` looks them up in a hash index for each pair of masks, and makes all overlapping ones urgent at once.

**Test.** `FullTableTest.dropRulesThatAConfirmedRuleAwaitsAreWrittenTogether` fails without the fix. `IngressOrderTest` bounds the number of matches that a repair reads. In the reproduction, reads take up to 0.2 s and none is refused.

**Cost.** During such a repair, one index entry per missing rule and wider mask.
