# Restarts, old disks and clones

## Problem

Release 0.1.0 treated every boot as a possible rollback, and took its voters from the log that might have been rolled back.
Three faults were reproduced on real processes:

1. Three members grow to seven. The three old data directories are restored behind a partition, form a complete quorum of the
   membership that they remember, and fork the log. Three of seven is a tolerated minority.
2. With three of seven dead, a clean restart of one process stops the cluster until an operator accepts the disks.
3. A copy of a follower is confirmed beside the original, and each then completes a different majority.

## Why the simulator missed them

It had membership changes and old disks, and 100,000 seeds passed. But it limited rollbacks to a minority of the smallest
membership of the run, counted over all controllers. That is the condition under which the protocol was right, not the one that
the documents promised. Removed members were never confirmed again, so they also used up that limit for good.

| Fault generator, on the unfixed protocol | Failing seeds |
|---|---|
| The old limit, with up to 5 spare controllers and a fault that restores a whole earlier membership | 0 of 3,000 |
| A limit per membership, with the old 2 spares, at least 3 members, and one disk per fault | 0 of 3,000 |
| A limit per membership, 5 spares, memberships from 1 member, and the restore of a whole membership | 20 of 2,932 |

Correcting the limit alone would not have found the fork in that many seeds. Other combinations that it excluded:

| Excluded | Now |
|---|---|
| A restart without a reboot; two processes of one member; restored images of whole hosts | Drawn |
| Any backup but the newest; memberships of one or two; accepted disks | Drawn |
| Liveness with a minority dead: the last phase started every controller, which hid the second fault | A further phase restarts the processes of a bare majority |
| Faults beyond the assumptions | Scripted scenarios only |
| Permanent loss during a membership change; a member whose address changes; unequal `tolerated_rollbacks`; the transport's handshake | Still not simulated |

With all fault kinds in the draw, a mutant that ignores the membership record survived until seed 385. With two kinds it fails at seed 29,
so the suite also runs seeds that draw only rollbacks of memberships, or only clones.

## Choices

- **The runtime record is one 256-byte write**, not a mapping. A kill cannot interrupt it, so it needs no second slot. Its checksum covers
  the kernel's boot id. It is keyed by cluster and controller, not by path, so a copied directory on the same host meets the lock.
- **A disk that holds less than its record is damaged**, not merely unconfirmed, and stays so across restarts. That alone prevents the first fork
  if whole controller directories are restored without a reboot.
- **The record is lowered before a truncation reaches the disk.** Otherwise a kill between the truncation and the next append looks like a rollback.
- **The floor also raises the term.** A floor on votes was not enough: a leader that was paused before the change needs no election, and committed
  with two rolled-back followers.
- **An unwritable membership record refuses the start.** Continuing with a warning would drop the protection where nobody looks; `membership_file`
  serves read-only configuration directories.
- **Boots are ordered by the position of the entry that confirmed them.** Random incarnations have no order, and a counter on disk is rolled back
  with it. The leader names only a boot that has seen the previous such entry; otherwise a delayed acknowledgement of a dead boot made its live successor exit.
- **The whole confirmation waits for the predecessor's lease**, not only its part in W. That costs 0.7 s after a reboot, and avoids a third state in every count.
- **A random id per term**, not a hash chain. One leader writes a term, so its id identifies the whole prefix, at no cost per entry.
- **The side without a majority exits.** A process that has exited changes no rule, without a check in every component.

With an even N, half of the members plus one unconfirmed member are a quorum. A replaced process can be part of that half, and the only
holder of its replacement in the quorum can be the rolled-back member. Requiring M confirmed members would not help with N = 4, where any three are a
quorum, so this is a stated limit.

## Wrong guesses

- "Each controller will see the fork itself." The losing side exited within one tick, and some survivors never got a message from it.
  Announcements now carry the alarm.
- "Comparing committed entries finds every fork." A leader whose uncommitted log contradicted its followers' commits stalled without end, with no alarm.
  A follower now reports a leader that contradicts it for 2 s.
- That same test stalled for an older reason. The leader ignored a second rejection in one round unless its hint had a lower index, but a follower
  whose terms alternate with the leader's names the same index with a lower term. It never caught up. No seed had reached this, although it needs no disk fault.
- "An entry that is ordered after a committed one follows it in the log." If a later leader commits the entry, a leader in between may have named the same
  boot again, and its leftover log made the healthy process exit. An audit found this with a scripted trace, after the seeds below had passed. A confirmation now has the position of
  the entry whose commit carried it.
- "A confirmed controller has caught up." A membership change relied on that, but the runtime record confirms a log of any age. A removed controller
  that was added again voted before it had stored an entry. The change now waits until it has stored the entry that lists it as joining.
- "The leader counts again when it is confirmed." Since the wait for the lease, that happens in a tick, and a heartbeat of the same tick recorded the new
  status without counting. With peers, the next acknowledgement hid this. A cluster of one was ready but answered no read until a write, and the register
  workload always writes. The reservation workload found it. The leader now also counts at every tick.

## Results

20,000 seeds with all fault kinds pass, with 10.8 million operations checked, and so do 8,000 that draw from lists centered on clones, rollbacks and membership changes.

## As built at commit 9f978fd3

### Restarts

Every boot of a controller has a random incarnation. A boot is **confirmed** once its disk is known to hold everything that the
controller has promised. Until then it answers no read, and counts toward neither W nor R.

The [runtime record](../docs/storage.md#records-outside-the-data-directory) outlives the process but not the kernel. It holds the term, the vote,
the last durable entry and whether the process was confirmed, and is written after each fsync and before the messages that depend on it.

| The boot finds | Result |
|---|---|
| A record of a confirmed process, and a disk that holds at least what it names | It is confirmed at once. It inherits no lease, and is ready once it has caught up |
| A disk that holds less than the record, or is empty or corrupt | It is unconfirmed and **damaged**, and first records that |
| No record, as after a reboot, or that of an unconfirmed process | It is unconfirmed, because a restored backup would look the same |

An unconfirmed boot is confirmed when it durably holds a committed entry that names its incarnation. If it has a predecessor, it also
waits one lease duration from the arrival of that entry, since the predecessor may still answer reads.

An election or commit needs M confirmed members. Without those it needs N - M + 1 + s members, where s is `tolerated_rollbacks` (by default and at most floor(N/2)).
They must be more than M or all N unless s is 0, and M of them must be undamaged. Half of an even cluster and one replacement host are therefore no quorum.
An unconfirmed member counts only for an election that began, or an entry that was created, after it booted.

Processes can therefore restart freely while a majority runs, but after a reboot of all hosts the cluster waits for every member.
The status of every controller names the missing ones. An operator who knows that no disk was rolled back can accept the disks present,
and a majority then suffices. The candidate also needs the pre-vote of every member that it or one of its voters has reached since the acceptance,
so it has the newest log that remains. The acceptance lasts until a majority is confirmed, across changes of leader, and at most 10 s. The command succeeds only then.

### Earlier memberships

An old log may name earlier members, whose quorums need not intersect the current ones. Each controller therefore keeps the newest
membership that it knows to be committed in its **membership record**, outside the data directory, and announces it to its peers twice a
second. The term and index of that entry are the **vote floor**.

- A controller votes only for a candidate whose last entry is at or above the floor, and campaigns only if its own log contains the entry.
- It raises its term to that of the floor, so that it follows no leader from before the change.
- An unconfirmed boot casts no vote for 2 s, so that a running member which its old log does not name can reach it first.
- Accepting the disks does not lower the floor.

### One process per member

A process locks its runtime record, so a second one on the same host exits. A process on another host, such as a clone of the machine, has no
record and is unconfirmed. The entry that names an unconfirmed boot **replaces** all earlier boots of that member:

- A controller whose log holds the entry, committed or not, ignores the messages and acknowledgements of a replaced process, and tells it so.
- A process that learns that it was replaced clears its record and exits.
- A read answer lists the replacements that the reader has not applied, and the reader discards the answers of replaced processes.
- The leader names only a boot that has seen the member's last such entry, so a late message of a dead boot cannot replace a live one.

Every majority that includes the replaced process also includes a holder of the entry. With `tolerated_rollbacks` 0, half of the members may not, which is why a read
without a lease needs a majority.

### Forks

Faults [beyond the assumptions](../docs/guarantees.md#what-cannot-be-detected) can make two groups commit different entries. The first entry of each
term holds a random id, entries match only if their terms and ids do, and every message names its sender's last committed entry. A controller whose
committed entries contradict that ignores the sender, tells it, and raises an alarm in its log and in the status of all that agree with it.

A side whose history lacks the newest membership records it and exits, however large that side is. If both histories contain it, a controller continues only if
a majority of its members agrees. An exit leaves the log unchanged. [Operations](../docs/incidents.md#forks-and-duplicate-processes) has the remedy.
