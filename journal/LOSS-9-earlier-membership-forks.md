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
