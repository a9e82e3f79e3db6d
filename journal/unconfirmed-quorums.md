# Counting unconfirmed controllers

## Problem

The starting rule was: a quorum has M members, of which N - M + 1 are confirmed, and replies from a superseded
incarnation are discarded. For odd N that means M confirmed members. For even N, 48 included, it admits one
unconfirmed member, and loses an acknowledged write. With four controllers and only one disk rolled back at a time:

1. Controller 4 campaigns and gets the vote of 3. Its request to 2 is delayed.
2. Controller 3 restarts from a backup, follows the old leader 1 and is confirmed by 1, 2 and itself. They commit x.
3. Controller 2 restarts with an empty disk, receives the delayed request and votes.
4. Controller 4 has three votes, two of them confirmed, and leads without x.

Discarding superseded replies does not help: nobody who talks to controller 4 knows that 3 has restarted. A mirror
trace lets the old leader commit with a stale acknowledgement.

## Options

1. Require M confirmed members. Safe, but with 23 of 48 dead, one restart among the other 25 would stop the cluster.
2. Send a vector of known incarnations with every reply. The controller that would carry the news has lost its disk.
3. Count an unconfirmed member only for something that began after it booted: a vote only if the same incarnation
   answered the pre-vote, an acknowledgement only from the entry that names the incarnation on. Each trace needs a
   restart after the election or entry began, so together the two conditions exclude both. It costs no message.

## Choice

Option 3. Both traces are in `DiskScenarioTest`, and `MutationTest` shows that each fails without its condition.

Random incarnations cannot be ordered, so a leader cannot tell a superseded reply from a new one. It keeps the last
that it received, which is safe: a stale acknowledgement is the same as a rollback just after the commit.

Disks that report themselves empty or corrupt count toward s even beyond the setting, so a cluster whose majority of
disks is known to be lost waits for an operator. Accepting the disks advances the term by 1,000, so that a controller
that was absent cannot win with a term of its own.

Four of about 50,000 simulator seeds stalled for good: a controller that had joined with an empty disk was confirmed, crashed before
its "repaired" marker was synced, and counted as damaged again. Confirmation now waits for that fsync.
