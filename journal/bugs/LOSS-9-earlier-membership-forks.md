# LOSS-9: images of an earlier membership fork the log

**Found by** an independent model tester of the known limits.

**How it showed.** Three members grew to five, and the three returned from before the change, behind a partition. After the heal, the two members without any fault exited, and the
fork survived. In a second variant, images of three removed hosts formed their own cluster with no partition and no alarm.

**Cause.** `ForkResolver` counted the three as a majority of a membership that their history did not contain. Nobody dialed removed members.

**Fix.** A history that lacks the newest membership always loses. Announcements say whether their sender's log has that entry, so a loser that a supervisor restarts does not
count against the winners. Members keep dialing removed ones and announce the membership, within the 2 s for which a rebooted host casts no vote. Removed hosts that
have already forked exit, and the status names them for a minute.

**Tests.** `ForkedMajorityScenarioTest` and the two cases for restored hosts in `RemovedMemberScenarioTest` failed before the fix.

**Cost.** About four connection attempts per second from each member to each removed address, for good.

**Failed attempt.** The first version judged a peer by the alarm, which lasts until it has caught up. When the losers rejoined with empty disks and received the membership entry, the winners took them
for a forked majority and exited. The comparison now uses the incarnation.

## A fork with a member secret of its own

Such a fork reports survivors that it does not know, but does not exit for them, since they cannot prove that secret. No fix was implemented. Two designs remain:

- Asking for the proof only from ids that have left this history. Any unused key together with any old disk could then forge a membership, and images of 0.2.0 or 0.1.0 have no log secret to check instead.
- Each member gives its peers an HMAC of their common membership under its private key, and they return it in announcements. A restored host could then verify that it has lost that membership.
  This needs a new stored record and the key in consensus. It does not stop a fork whose own removal has the higher position, since that membership counts as the newest.

## Why the remaining cases cannot be detected

Each has a legal twin in which the same controllers have the same bytes and get the same messages, and in which a promise obliges them to serve.

| Case | Twin |
|---|---|
| A cut-off quorum of an earlier membership, records included | The cluster lost power when the images were taken, and never grew. It must recover without repair |
| More rollbacks and second processes than tolerated | The same hosts rebooted when the copies were taken, and any others are dead. `tolerated_rollbacks` is the operator's choice of where to stop waiting |
| A copy of a process's memory | That process was paused, and the others in its quorum were partitioned meanwhile. A bare majority must keep committing |

The first could be prevented by demanding `accept-disks` after every total power loss, but the operator would have to make the same distinction. Preventing any of them without that needs state that no
image contains, such as a hardware counter or an outside witness. The original script's default variant therefore still gets a second acknowledgement behind the partition.

Two limits of the alarm also remain. They lose nothing by themselves, and could be narrowed; that was not attempted. Storing the commit index would shorten the tail that a rebooted controller
lets a leader replace in silence, but not remove it, since a follower stores an entry before it learns of the commit. More than 1,024 terms could be kept, at the cost of a growing snapshot header.

## Second review, with features allowed

An independent model reviewer checked the twins again, and they hold: the images, their records and all messages equal those after a power loss, from which the cluster must recover alone. The case was already outside the assumption on rollbacks,
so it moved from the known issues to the assumptions. Its script stays as the test. No code changed.

| Idea | Result |
|---|---|
| A cluster incarnation that a second cluster cannot share | Stored on the hosts, it is in the images. Drawn at each cold start, it differs after a power loss too, and only a contact compares it, which the term ids do already |
| The switches as witnesses: no writes after a cold start until a switch shows no newer generation | A restarted switch has forgotten its generation, and the same power loss restarts it. The partition can hide the switches that know. Waiting for all makes one dead switch block the cluster, and any holder of the shared switch key could stop it |
| The operator, or an outside service, as the witness of each cold start | Sound, but it ends recovery without repair, and the operator has to make the same distinction |
| Expiring images: a host that was off for long waits for the operator | A timer, on clocks that are never compared. A young image passes |

Two features would narrow the damage without ending the case. Both are sound, and neither was built then, since each changes stored state of a delicate protocol:

- **Raise all epochs by a margin at each membership change.** By the code, a change raises only the epochs of switches that move, so a fork's takeovers can equal or pass those of the survivors, and it then deletes their rules. With the margin, a running switch that the survivors have fenced refuses the fork,
  which then confirms nothing. It still acknowledges commits. The cost is a new fence and listing of every switch per change, and the margin must stay below the clock floor of a restore (OUTAGE-58).
- **The receipts above,** so that a fork with its own secret exits too. That limit is not an indistinguishable case, but it arises only after the assumption is broken, and both sides report it: `forkThatRemovedAMemberIsReportedOnBothSides` is new.
  The receipts must be in the log, since the survivors restart and change while the images are off. Nothing simpler works: a controller that the fork removed knows all that the survivors share with it, so only state that is private to a member tells them apart.

## The margin of epochs (cluster version 5)

The joint entry of a membership change raises the lower bound of all epochs to 2^20 above the highest one. Snapshots already store that bound for recoveries, so no format changed.
Every later assignment exceeds it. `EpochRenewer` lets each owner assign its other switches to itself again, with the usual compare-and-set.

| Option | Verdict |
|---|---|
| Raise every epoch in the entry itself | Every switch is fenced and listed at once, like a failure of all controllers |
| Only raise the bound | Protects a switch once a survivor takes it over. Run: the fork deleted the rules of switches that the added members had not reached |
| The leader adds the margin to owners that are older than the change | A command that was planned before the change, and applied after it, would hide a switch for good |
| A bound from the clock | Would compete with the bound of a restore. The margin is one second of that clock per change |
| **Raise the bound, and let each owner renew 32 switches per second** | Chosen |

**Tests.** `EarlierMembershipForkTest`: three members grow to seven, and their images start three times behind a partition. The fork serves its old state, and no packet is lost. Without the renewal, the later reservation loses its rules. A second test checks that version 4 has no margin.

**Cost.** One takeover without a move per switch and change, which writes no rule of a reservation. With 100,000 switches and 48 controllers that takes about 65 s by arithmetic; it was not measured. An owner pauses while its feed or its commits are late.

**What remains.** The fork still acknowledges commits. It can take a switch that is not renewed yet, that has restarted before a survivor fenced it again, or that only a change before version 5 separates from it.
It also passes the survivors if the operator runs `accept-disks` on it, and can if it changes its own membership as often. The receipts were not built.
