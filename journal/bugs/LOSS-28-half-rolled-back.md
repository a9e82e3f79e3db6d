# LOSS-28: old disks on half of an even cluster lose a write

**Found by** an independent model tester of request histories.

**How it showed.** Four of six members acknowledged a reserve. Three of them rebooted with older disks, and elected a leader with the two that had missed it. The reservation was gone.

**Cause.** The guarantees tolerate rollbacks on any minority, which they define as fewer than a majority: 3 of 6. `QuorumRules`, the simulator's `RollbackBudget` and the model all
stopped at fewer than half, so five of six unconfirmed members were a quorum.

**Fix.** All three tolerate floor(N/2). Without a confirmed majority, every member must then take part, as with an odd N.

**Tests.** `DiskScenarioTest.oldDisksOnHalfOfTheHostsLoseNoWrite`, the random seeds, and a bound of the model with two rollbacks among four members. Two scenarios and three bounds that need
the smaller quorum now set the previous tolerance. `Liveness` accepts the disks after 15 s if exactly half of the members are damaged, which the earlier budget never allowed.

**Cost.** A new or rebooted cluster of 48 waits for 48, not 47. `tolerated_rollbacks: 23` gives the earlier behaviour. If half of the disks are known to be damaged, nothing is lost, but the cluster
still needs `accept-disks`, since [empty hosts must not complete a majority](LOSS-1-even-cluster-forks.md).
