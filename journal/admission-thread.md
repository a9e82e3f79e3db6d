# Deciding once, on the leader's admission thread

## Problem

The log held commands. The leader predicted each one on an overlay ([conflict-repair.md](conflict-repair.md)), hop owners guessed its labels, and every replica decided it.
A profile of the leader's log thread showed 12% in the prediction and 16% in applying. Searches for the losers of races ran on that thread too, so they had a budget, and a spine failure
exhausted it. The overlay ignored fences and the request history, so its predictions could be wrong.

## Design

Admission owns a copy of the state, and changes it only by applying its own decisions with the replicas' applier. The applier's assertions thus run on the leader before a decision is logged.
Only the chosen options were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Admission's state | A copy-on-write copy plus the log's tail. Copying 200,000 records takes 0.6 to 1.5 ms, so a transfer need not start it early | An overlay on the state thread's records needs locks, and a second implementation of each index |
| Where a loser searches | In the pool, on the live bookings. The result is checked like an origin's | On the admission thread, one long search would delay all proposals |
| How many search at once | 256 for requests and 8 for restorations. A repeated search counts as 8 | Without a limit, N losers of one link can all find the same detour, and need N rounds. With only the limit, each winner's successor gets ahead of the other seven again |
| When the leader gives up | After 50 ms, about the cost of a second commit | A share of the thread's time, which means nothing in a pool |
| A search result while replication is stalled | It is decided at once | Queueing it again would let it age and lose again |
| Starvation of a distant retry | The leader defers new writes of the id | Each origin did that, which required all origins to see all attempts |

The leader searches only if the proposal names admission's inventory revision. That proves that the inventory is committed, so the path finders,
which are cached by revision, are never built for one that may be rolled back.

## Cost

One thread, 120,000 links, 200,000 records, 8 hops, equal numbers of reserves, resizes and releases in batches of 192, each with its confirmation. Parsing, queueing, deciding,
applying to the copy and encoding took 3.7 to 4.1 us of thread CPU and 1.3 kB of garbage per write, and produced 67 bytes of block. The 32-core machine had a load average of 90.
Hash lookups and bookings, which miss the cache, lead the profile. That is 40% of one thread at 100,000 writes/s, so the rules still work on decoded records.

In a cluster at 1,800 writes/s, batches have about one element, and waking a thread costs far more than deciding: the admission thread took 66 to 109 us per write on the leader and 19 to 36 us elsewhere.
In one pair of runs against the preceding commit, a follower's state thread fell from 85 to 60 us per write and its consensus thread from 199 to 132 us. Other runs of one build differed by a factor of two with the machine's load,
so that pair proves little. The three threads together took 210 to 270 us on a follower at this rate, where the single log thread of 1f497b4 took 110 to 170 us.

## Accepted bandwidth and second commits

`bench admission`, 5 controllers with WAN delays, 800 switches, about 36,000 writes in 20 s, one run each on that overloaded machine. The trace is independent of the outcomes: 800 reserves/s, each released after 1 s plus an
exponential 6 s, and 70% resized once. Every history passes `check`.

| Shape | `NO_CAPACITY`, of all writes | Against sequential admission | Searches by the leader | Writes with several attempts | 1f497b4: ratio; several attempts |
|---|---|---|---|---|---|
| Mesh | 0.03% | 100.05% | 643 | 0 | |
| Clos, two runs | 1.5% | 99.85%; 100.11% | 906; 822 | 0 | |
| Rings | 1.4% | 99.81% | 1,579 | 0 | |
| Mesh | 1.4% | 100.19% | 4,348 | 0 | 99.92%; 23 |
| Clos | 5.5% | 100.07% | 2,518 | 0 | 99.84%; 0 |
| Rings | 9.4% | 100.11% | 12,999 | 259 | 98.66%; 156 |

In the last run the leader gave up on 39 proposals for lack of time; the causes of the other repetitions were not recorded. With no searches on the leader, 881 writes of the first trace needed several attempts.
In virtual time, `ConflictRepairTest` gives 100.06% for 20 concurrent reserves on a network that refuses about half.

## What the reference size showed

A run with 48 controllers on separate machines found two defects that five controllers had not shown.

**One packet per write.** Wrong guess: that a batch per turn of the state thread would be large enough. At 20,000 writes/s each origin has about 400, so nearly every proposal travelled alone, and the leader's admission thread
was 66% busy. Origins now use the log's batch interval, 3 ms for 48 members, as they did for commands.

**A refusal that never ended.** A refusal that waits for an unconfirmed release was decided again every 10 ms. On a busy link it often found the link free, searched, lost the link, and was deferred again, and only a retry without
a search checked the deadline. At 60,000 writes/s, 473 requests timed out, and their searches crowded out others: 38,462 were skipped. A search result is now checked against the last scan of the releases and the deadline,
the intervals between searches double, and repeated attempts search first. Two tests in `AdmissionTest` got no decision in 2 s before this change, and now need one and at most ten searches.

## The ceiling at 90,000 writes/s

Profiles of the reference cluster showed three more costs. Each change was timed alone, on a loaded machine. The CPU figures come from the single-thread benchmark above, with 6,400 unconfirmed releases.

| Problem | Change | Measure | Before | After |
|---|---|---|---|---|
| Each read of a link scanned all records with a notice: 24 to 44% of a follower's state thread | `RetiringLinkIndex` lists the unconfirmed releases by link | Thread CPU per read, with 1,920 writes between reads | 710 to 870 us | 300 to 320 us |
| With 8 searches at once, the admission thread's latency limited their rate. From 70,000 writes/s they expired while the pool was 5% busy | A window of 256 for requests; searches start together after a batch | Conflicts among 4,000 losers of one link, at 20,000/s with 3 ms per result, in virtual time (`AdmissionTest`) | 3,328 | 0 |
| Each scan for deferred refusals hashed all links of all unconfirmed releases: 7% of the admission thread | The links of a refusal are looked up in the same index | Thread CPU of timers per write | 1.4 to 1.8 us | 0.7 to 1.1 us |

A write only marks its slot in the index, which had no measurable cost, and the next lookup adds the marked records. A read thus pays for the releases since the previous read, and more frequent reads are cheaper.
Updating the lists with each write was not built: it would cost a cache miss per hop even on a controller that nobody reads. Nor was one pool task per batch of searches, in which a long search would delay the others.

Wrong guesses: the scan looked quadratic, because the profiler attributed its time to `BitSet.nextSetBit`; it was linear, with a record to load per notice.
Hashing a confirmation's id without decoding it saved 69 bytes of garbage per write but no measurable time (3.6 to 4.5 us either way), so it was not kept.

On rings of 800 switches that refuse about 10% of the writes, with the preload's burst included, the cluster accepted 97.7 to 98.4% of sequential admission's bandwidth with 8 searches (three runs) and 97.8 to 98.0% with 256 (four runs).
That shortfall comes from the trace's [dependence on the order of writes](accepted-bandwidth.md).
More searches expired with 256 on that loaded machine: 237 to 734 of about 7,000, against 103 to 223. The cause was not recorded.

## As built at commit 9f978fd3

### Proposals

| Proposal | Decision |
|---|---|
| Reserve, resize, release | The change, a refusal, or the stored outcome of a repeated request |
| Restoration | Moves a reservation to a new path, [renews](table-occupancy.md#lost-rules) a booked one or marks it `DOWN`, unless its path has changed. It books the current bandwidth. A link that is up in the leader's view makes no reservation `DOWN` |
| Confirmation | Frees the paths and bandwidth that the ingress switch no longer uses. An outdated one gets no decision |
| Learned limit | Logs, raises or withdraws the limit that an owner has learned from a full switch |
| Inventory chunk | Extends an upload. The last chunk changes the inventory or is refused |

Decisions have increasing *sequence numbers*. A reservation's `revision` is the sequence number of the decision that created that revision.
Refusals and repeated outcomes are decisions too, so no reply depends on state that may still be rolled back.

### Queueing and shedding

An idle origin sends a proposal at once, and a busy one sends batches at the same interval as the log.
Proposals wait in one queue, ordered by work class, in which the origins take turns. Admission takes a batch from it only while replication keeps up.
A request that waits too long, or finds the queue full, is *shed*: admission tells the origin directly that this copy will never be decided.
Nothing is shed or reordered after its decision.

### Changes of leader

Admission has its own copy of the state, which includes the decisions that are not committed yet. A new leader copies its applied state, applies the rest of its log to the copy,
and only then decides. Each block names its term and its predecessor. If consensus rejects a block, admission discards the copy and builds it again.

A controller that does not lead keeps the proposals that it receives for about 1 s, since origins send them to the target of a leadership transfer before it has won.
Origins resend proposals that get no decision.

### Blocks

The leader's admission thread appends reservation decisions through `BlockLog`. A **block** is one entry: a body that consensus does not interpret, and the keys that it touches.

- A new leader gives admission a copy of the applied state and all later entries of its log. Admission need not wait for their commit.
- A block names its term and the block before it. If either differs from the log, the block and its successors are discarded, and admission starts again from a new copy.
- No block is shed or reordered. Instead, admission pauses while too many bytes are not yet applied and synced at the leader.
