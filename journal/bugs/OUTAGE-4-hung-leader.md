# OUTAGE-4: a leader with a hung disk keeps its role

**Found by** an independent model tester of consensus.

**How it showed.** One of three members lagged beyond the leader's cache when the leader's disk hung. Nothing committed for 60 s.

**Cause.** The follower needed entries from that disk, and the leader transferred only if the others committed without it.

**Fix.** A leader that has not stored an entry for 5 s also transfers if a majority of the others is ready and has working disks. A follower that has stored all that it received counts as working.

**Test.** `StallScenarioTest.leaderWithAHungDiskIsReplacedAlthoughNothingCommits`; `MutationTest` shows that it fails without the rule.

**Cost.** None. Writes still stop for the 5 s.

**Failed attempt.** Transferring whenever the leader is stalled broke `hungMajorityIsNamedAlthoughNothingCommits`: the successor cannot win, and without a leader nobody names the hung disks.
