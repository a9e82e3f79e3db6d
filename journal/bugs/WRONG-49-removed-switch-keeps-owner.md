# WRONG-49: an owner read finds a switch that earlier replies showed as removed

**Found by** an independent model tester of request histories.

**How it showed.** The ownership class had R = 1, and a follower was cut off for 0.3 s. A repeated removal got `NOT_FOUND`, and the inventory listed the switch as removed. That follower then still returned its owner.

**Cause.** Only the reply to the removal itself waited for the write quorum of the ownership class.

**Fix.** So does every reply to an inventory write, every read of the inventory or the links, and the refusal of a reserve's endpoints, for the last switch removal that the controller has applied.

**Regression, fixed.** The first version waited for the last inventory change of any kind, also after a restart. An independent model tester of the fix showed that an unmet ownership pin then blocked those reads and backups.

**After a boot.** The second version therefore skipped the removals that a boot replays, and a scripted cluster showed the same wrong answer there.
After a full restart with an unmet pin, no controller can know whether an old removal was visible. But only a read lease lets a controller answer without the removal, and leases were renewed however far it lagged.
The leader now grants one only to a controller that has the inventory changes from before its request. So the replies wait until the removal is visible, or else for one lease duration, also after a boot.

**Reservation replies.** An independent model tester of that fix showed that reads and listings of reservations revealed the releases of a removal too early. They now wait too, as do the refusals of writes (`repliesThatRevealTheReleases*`).

**Watches and views.** Another independent model tester showed that reservation watches, and topology and load reads, still revealed a removal early. The wait is now `RemovalBarrier`, which all of them use.
A stream of changes stops before a pending removal; a full state, a resumption and a view read wait for it. The barrier covers both classes, since an owner watch could likewise precede an inventory read.

**Rejected.** A reservation read in every owner read, which would make a small R of the ownership class useless.
Also a delayed inventory for the whole view, which would delay the link states that routing uses, and fail reads with `STALE_VIEW`.

**Tests.** `WriteScenariosTest.repliesThatRevealARemoval*` and `removalThatABootReplays*`, and `ResizingScenarioTest.leaseIsNotRenewedWithout*`.
For watches and views, `ChangeFeedTest.watchesStopBeforeARemoval*` and `InventoryAgeTest.readsWaitWhileARemovalIsPending`.

**Cost.** After a switch removal, those replies, backups, watches and view reads wait for up to 0.7 s. A view read also waits for the removals that arrive meanwhile. A controller that lags by about 0.5 s behind an inventory change, or behind a block with too many keys to list, reads from a majority.
