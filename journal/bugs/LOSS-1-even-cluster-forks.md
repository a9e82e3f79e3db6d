# LOSS-1: an even cluster forks with a replacement host on each side

**Found by** an independent model tester of the known limits, on real processes with six members.

**How it showed.** The members were split into halves, and each half got a new, empty host for a member of the other. Both halves acknowledged a
resize to 900 on a link of 1,000. After the heal neither had a majority, and all six exited.

**Cause.** `QuorumRules.isQuorum` accepted M members of which N - M + 1 were confirmed. That intersects every majority of *members* in an intact one,
but only if each member has one process. With an even N it is half of the cluster and any one process. The guarantees listed this as undetectable while
their assumptions allowed it.

**Why nothing caught it.** `RollbackBudget` allowed one clone, and none beside a rollback for an even N: the condition under which the code was right.
The model had one duplicate, and never counted its unconfirmed vote, because `booted_before_set` had N bits instead of one per process.

**Fix.** A quorum is M confirmed members, or N - M + 1 + s members that exceed M and of which M are undamaged.

- M confirmed processes are safe with any number of second processes. Take the first entry that replaces one of them. The majority that committed it
  shares a process with them, which refuses the replaced one.
- The larger quorum has N - M + 1 members without a fault, as before.
- "More than M" matters for N = 4 or s = 1, where N - M + 1 + s equals M. Two faults exceed the tolerance there, but replacing a host on each side
  is what two operators would do.
- "M undamaged" makes empty hosts harmless in any number, also for N = 2 and s = 0. An odd N already had that property.

**Tests.** `EvenSplitScenarioTest` (N = 2, 4, 6 and 48; empty hosts, clones and a wiped disk) failed in all ten cases before the fix.
`SimulationTest.replacementsAcrossPartitionsKeepEveryInvariant` failed at seed 3, and `MutationTest` keeps the old rule as a mutant.
`RollbackBudget` now only counts faults per membership. The model's `NAIVE_CONFIRMED_HALF` is the old rule, and fails with four and six members.

Three scenarios relied on the removed quorum. Two of `DiskScenarioTest` now use six members, and one of `DuplicateProcessScenarioTest` uses s = 0.
Each still catches its mutant.

**Cost.** Availability, for an even N only. With 23 of 48 dead, one more host reboot stops the cluster, as it does with an odd N. A rebooted cluster of four waits for
all four, not three. A cluster of two needs `accept-disks` after losing a disk. Speed and formats are unchanged.

**Rejected.** `confirmedCount >= majority` alone leaves N = 4 forking. M + s for every N is simpler, but a rebooted cluster would wait for 48 of 48 with no gain within
the assumptions.

**Not done.** With six members, one duplicate and one rollback, Spin finds the old bug after 779,000 states, but the search of the fixed rule did not end in 40 s and is not
in the tests. The simulator covers that combination. The model still does not combine duplicates with resizing or a membership change.
