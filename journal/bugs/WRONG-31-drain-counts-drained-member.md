# WRONG-31: two of three controllers were told that they can be stopped

**Found by** an independent model tester of the fix of [WRONG-16](WRONG-16-drain-claims.md), with `drain c2` and then `drain c3`.

**Cause.** The majority check counted drained members, of which only the leader knew.

**Fix.** `DrainAnnouncer` tells every member, and the check omits them.

**Test.** `LifecycleTest.drainedMemberDoesNotCountForAnotherDrainUntilItsRestart`.

**Cost.** One message of two bytes per second and peer. Two drains that complete within one network delay of each other are not ordered.
