# LOSS-32: restored images ignored a member that was added again

**Found by** an independent model tester of the operator's tools. c4 was removed, added again, and became the only member. Images of c1 to c3 from in between formed
a second cluster, although c4 reached them throughout. Both sides gave one dpid to a switch.

**Cause.** A removed controller was believed only while no majority of the known members was reachable, and the images were such a majority. That rule predates the
[member secret](SECURITY-9-removed-controllers.md), which c4 could prove.

**Fix.** A controller whose log contains its vote floor, and that can therefore lead, believes a removed controller on the same proofs as any other.

**Test.** `RemovedMemberScenarioTest.restoredHostsBelieveAMemberThatWasAddedAgain` failed before. The tester's script passes.

**Cost.** Between a removal and the commit of its secret, a forgery by the removed controller also deceives members that reach a majority. It could deceive them just before, as a member.
