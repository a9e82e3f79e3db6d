# Safe resizing

## Problem

W and R must change while reads and writes are in flight, and during partitions. Controllers learn
of a change at different times, so for a while two configurations are in use. If an old quorum
misses a new one, an acknowledged reservation vanishes or a read returns stale data. The change is
worth making: on the reference WAN, a read of 24 of 48 replicas needs 18-41 ms of round trips, and a
read of 6 stays in its region at about 1 ms. The write floor rises from 41 to 56 ms. (These are
computed from the round-trip matrix, not measured.)

## Options

The prior work is taken from the project's background notes; the papers were not reread for this entry.

| Option | Verdict |
|---|---|
| Tune partial quorums against application thresholds (Bannour, Souihi and Mellouk, on ONOS) | Eventually consistent. Fits topology and load only. |
| Local quorum settings, with intersection left to the user (NuRaft) | Loses writes: `NAIVE_COMMIT_QUORUM_JUMP` does so with 3 nodes, 2 terms and 2 entries. |
| Small commit quorums and large election quorums (Flexible Paxos, WPaxos, FlexiRaft) | A commit on fewer than 25 of 48 does not survive every minority of crashes. |
| A larger commit quorum, changed through joint consensus (Raft, MongoDB) | Safe, but leaving W = 43 needs 43 acknowledgements. After 6 crashes neither writes nor the resize can commit. Its rule that a leader first commits in its own term is kept. |
| Leader leases or ReadIndex | Every read from another region crosses the WAN to the leader. |
| Quorum reads at a fixed majority (Paxos Quorum Reads) | No lease and no leader, but always 24 replicas. Kept as the fallback. |
| Leases that make every holder part of each write (Paxos Quorum Leases, Bodega) | Local reads, but one slow holder delays every write, and one frozen clock gives a stale read. |
| **Two frontiers, with leases on W** | Chosen. |

## Choice

Commits and elections always use the majority, so no resize can lose a write. W decides only when a
committed entry becomes visible, that is, may be acknowledged or read. A lease is the promise that W
will not drop. A small R needs leases, and lowering W waits until they are returned or expired.
Expiry needs no reply, so a bare majority can always lower W and go on. The price is a bound on
clock rates, which reads at the majority do not need, and a write stall of about one lease duration
when more than N - W replicas fail.

Regional relays (as in PigPaxos) count acknowledgements too. That matters below: the controller that
counts is not always the leader, so "the leader would have stepped down" proves nothing.

## What the model found

The resize, lease and incarnation rules had been checked only separately. Together (`model/`), the
resize rules held. Three rules about restarts were too weak as first written. The Java code had
reached the same three fixes by reasoning; the model shows that each is necessary.

1. **An unconfirmed acknowledgement of any entry counted** toward the large quorum of
   N - M + 1 + s. With three controllers: A leads term 1 and appends x. B and C elect term 2 and
   commit y. B loses its disk, acknowledges x from a delayed append, and is then confirmed in term 2.
   C loses its disk and acknowledges x too. A relay now has three acknowledgements of x, and commits
   it over y. Only one disk was rolled back at a time, and no reply had to be superseded.
   *Fix:* an unconfirmed controller counts only from the entry that names its incarnation on. That
   entry proves that the leader was still in its term after the boot. (`NAIVE_ACK_OF_ENTRY_BEFORE_BOOT`)
2. **Any unconfirmed vote counted** toward the same quorum. With four controllers, a candidate stays
   in its election while two others in turn lose their disks and vote for it, having already
   elected a leader of that term. *Fix:* the vote counts only if that incarnation booted before the
   election began, which its pre-vote proves. (`NAIVE_VOTE_AFTER_LATE_BOOT`)
3. **"A majority round" before a grant** did not say confirmed. A controller that has lost its disk
   answers the round of a deposed leader, who grants a lease after its successor has lowered W.
   *Fix:* only confirmed controllers count. (`NAIVE_UNCONFIRMED_LEASE_ROUND`)

## Wrong guesses

- Discarding a superseded incarnation's replies was thought to be what makes lost disks safe. It
  cannot be: a relay may count a reply before it hears of the new boot. The model never discards
  one, and passes. The first `NAIVE_SUPERSEDED_REPLY`, which counted two unconfirmed incarnations
  as two members, found nothing in 2.0 million states, because fix 1 already excludes it. What does fail is
  merging: the old reply's confirmed status with the new one's match index. So a reply must be
  replaced whole.
- Three controllers do not suffice for everything. Fault 2 does not appear with three controllers
  and two restarts (1.5 million states); it needs four.
- Five controllers are not needed for the seven resize traces. All appear with three.

## Keeping the search exhaustive

There are no message queues or clocks, and a log is a (term, length) pair; `model/strong_classes.pml` lists
the abstractions. Three further reductions were made together, so their separate gains are unknown:
tracking one read per visible write instead of starting a read at any step, electing with the last
vote, and merging lease rounds that have their majority. They took the first bound below from 3.4
to 1.7 million states.

| Bound | States |
|---|---|
| `START_RAISED=1 MAX_BOOTS=1` | 1,727,256 |
| `START_RAISED=1 MAX_TERM=3` | 853,256 |
| `MAX_INDEX=3` | 363,152 |
| `RESIZING=0 MAX_TERM=4` | 176,965 |
| `RESIZING=0 MAX_BOOTS=2` | 1,276,133 |
| `RESIZING=0 MAX_BOOTS=2 N=4 MAX_INDEX=1` | 1,925,924 |
| Run once, not in the tests: `MAX_BOOTS=1` | 1,995,445 |
| Run once: `START_RAISED=1 MAX_TERM=3 MAX_INDEX=3` | 11,704,504 |
| Run once: `START_RAISED=1 N=4` | 435,529 |

`N=5 RAISED_W=4 START_RAISED=1`, the smallest bound with an odd N and R = 2, was stopped after 4
million states without an error, which proves nothing. So were `N=5 RESIZING=0 MAX_INDEX=1
MAX_BOOTS=2`, after 30 million, and `START_RAISED=1 MAX_BOOTS=1 MAX_INDEX=3`, after 16 million.

All 23 searches of the test took 51 and 63 s in two runs on two cores of a busy machine,
compilation included.

## As built at commit 9f978fd3

### Reads

A read asks the R nearest replicas for their newest entry that may touch its key, and waits until each of
those is visible locally or is overtaken by a visible entry of a higher term. Concurrent reads share a round.
It also asks two spare replicas that are about as near, and uses the first R answers.
If a replica is slow or has no lease, the round widens to all members and needs M answers.
A confirmation is answered once it is committed, so a read that finds a reservation unconfirmed also needs M answers.

An R below M needs a lease at the reader and at each responder. With an even N, that includes the initial size, such as
(25, 24). A lease names W and the members that W is counted among. It is granted only to a controller that has the inventory changes from before its request.
So replies and watches reveal the removal of a switch once it is visible in both classes, or else after one lease duration (`RemovalBarrier`).

| Change | Rule |
|---|---|
| Raise W | Appended at once. Leases follow when the entry is visible and the leader has committed in its term. |
| Lower W | Waits until every lease is returned or has expired, then goes to M; an intermediate W is a raise after that. A new leader first waits one lease duration. |
| Unsafe size | Refused, with the violated inequality. |

Leases assume that the monotonic clocks' rates differ by at most 10%. A step of a wall clock can only end a
lease early.

### Switches

Each `NAIVE_` switch removes one rule. It must produce a counterexample at a bound where the
complete rules pass.

| `NAIVE_` | Mistake | Result |
|---|---|---|
| `COMMIT_QUORUM_JUMP` | One entry lowers the commit quorum, while others still elect with the old election quorum. | Lost write |
| `LOWERING_BEFORE_LEASES_END` | W is lowered before readers have raised R. | Stale read |
| `LEASE_BEFORE_RAISE_IS_VISIBLE` | R is lowered before old entries reach the new W. | Stale read |
| `READER_KEEPS_OLD_R` | A small R is used without a valid lease. | Stale read |
| `LEASE_BEFORE_OWN_TERM_COMMIT` | A leader grants before it commits in its own term. | Stale read |
| `NEW_LEADER_LOWERS_AT_ONCE` | A new leader does not wait for its predecessors' leases. | Stale read |
| `EARLIER_TERM_COPIES` | Copies of an earlier term's entry are counted (Raft's Figure 8). | Lost write |
| `UNCONFIRMED_VOTE` | An unconfirmed vote counts as confirmed. | Two leaders |
| `SUPERSEDED_REPLY` | An old incarnation's reply is kept, and lends its confirmed status to the new one's. | Lost write |
| `VOTE_WITHOUT_INCARNATION` | `voted_for` names only the controller. | Two leaders |
| `ACK_OF_ENTRY_BEFORE_BOOT` | An unconfirmed controller counts for an entry that precedes the one naming its incarnation. | Lost write |
| `VOTE_AFTER_LATE_BOOT` | An unconfirmed vote counts although the controller booted during the election. | Two leaders |
| `UNCONFIRMED_LEASE_ROUND` | Unconfirmed controllers count in the round before a grant. | Stale read |
| `UNCONFIRMED_READ_REPLY` | An unconfirmed controller answers a read. | Stale read |
| `NO_VOTE_FLOOR` | The membership record is ignored, so rolled-back members elect among the old membership. | Lost write |
| `FLOOR_ONLY_AT_CANDIDATE` | Voters do not apply their floor to a candidate that lost its record. | Two leaders |
| `FLOOR_WITHOUT_TERM` | A controller does not enter its floor's term, and follows a leader of the old membership. | Lost write |
| `RECORD_WITHOUT_DISK_CHECK` | The runtime record confirms a boot whose disk holds less than the record. | Two leaders |
| `RECORD_OF_UNCONFIRMED_BOOT` | The record of an unconfirmed boot confirms its successor. | Two leaders |
| `VOTE_OF_REPLACED_PROCESS` | A candidate counts a process that its log has replaced. | Two leaders |
| `REPLACED_PROCESS_CAMPAIGNS` | A process continues after its own log has replaced it. | Two leaders |
| `ACK_OF_REPLACED_PROCESS` | A process counts for entries that follow its replacement. | Stale read |
| `READ_REPLY_OF_REPLACED_PROCESS` | A reader keeps the reply of a process that another reply replaces. | Stale read |
| `CONFIRMED_HALF` | Half of the members, if confirmed, and one other process are a quorum. | Lost write |
| `READ_BELOW_MAJORITY` | A read without a lease uses N - M + 1 replies, which is below M for an even N. | Stale read |

`FLOOR_WITHOUT_TERM` needs `RESIZING=0 MAX_BOOTS=2 N=4 OLD_SET=7 NEW_SET=8 RESTART_SET=6`. That bound is
too large for the tests.

A model that does nothing is safe too, so each `REACH_` switch must produce a witness. These show
that progress is possible, not that it is certain.

| `REACH_` | Witness |
|---|---|
| `LEASED_READ` | W is raised, a write becomes visible, and a leased read can return it. |
| `WRITE_AFTER_LOWERING` | A run with a lease, an election, a lowering and a visible write after it. |
| `WRITE_AFTER_RECOVERY` | A restarted controller is confirmed, and a write reaches W = N under a new leader. |
| `LEADER_AFTER_CHANGE` | A new member leads while a majority of the old members is rolled back. |
| `DUPLICATE_LEADS` | The second process of a member is confirmed and leads while the first still runs. |
