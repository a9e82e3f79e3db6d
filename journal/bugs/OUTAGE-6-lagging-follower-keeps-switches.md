# OUTAGE-6: lagging follower keeps switches

**Found by** an independent model tester of consensus.

**How it showed.** A follower that is far behind stays ready, and owns switches that it does not program.

**Cause.** `Replica.hasCaughtUp` stays true after the first catch-up, and a stalled voter was unready only while one of its log syncs was pending. The leader's list of stalled voters also
reached a slow follower behind megabytes of entries.

**Fix.** A voter that the leader lists as stalled is unready, whatever the cause. It gets entries only within its `ThroughputWindow`, so that list arrives in time.
The same mistake was in two more places: a follower that applies an entry over 5 s after its commit is now unready, and `Readiness` expires when the state thread has not renewed it for 5 s.

**Tests.** `BandwidthScenarioTest.followerThatIsSlowerThanTheLogIsUnreadyUntilItHasCaughtUp`, `StallScenarioTest.followerWhoseDiskHangsWhileItNeedsASnapshotIsUnready`,
`ThreadStallScenarioTest.followerThatAppliesTooLateIsUnreadyUntilItHasCaughtUp` and `LifecycleTest.memberWithAHungStateThreadIsUnready`.

**Cost.** A follower that stores entries over 1 s after their commit refuses writes, where it used to answer them late.

**Side effects on `MutationTest`.** The new rule hid the mutant "be ready without an entry of this boot" after a downtime of 1 s, so its test now also has a shorter one.
The mutant "ignore the membership record" had depended on the schedules of 100 random seeds, which changed. A scenario now catches it.
