# WRONG-36: `drain` allowed a stop that left a disconnected majority

**Found by** an independent model tester of the fix of WRONG-16. With c2 and c3 cut off from each other, the leader c1 "can be stopped"; after the stop, every write failed.

**Cause.** `Lifecycle` counted the members that the drained controller reaches, not those that the next leader would.

**Fix.** `DrainAnnouncer` also announces which members do not answer. A drain or removal needs a remaining member that reaches a majority of working ones.
A pair counts as broken only if both sides say so, since a controller that has just started has heard nobody yet.

**Test.** `PartitionedDrainTest`.

**Cost.** Each change of a controller's failure detector sends one small message to every member.
