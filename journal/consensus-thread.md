# Consensus on its own thread

## Problem

One thread ran consensus, both state machines, scans and replies. About half of a commit's time above the network's floor was queueing on it, and a task of
500 ms caused an election. The leader's admission also needs to append from a third thread.

## The hand-off

| Option | Result |
|---|---|
| The state thread reads the commit index and the entry cache under a lock | Not built. Truncation, eviction and snapshot installation would each need a protocol of their own |
| Consensus waits for a report of the applied index before it completes a read or takes a snapshot | Not built. A read that depends on a new entry would take two more hops |
| **One ordered queue to the state thread** | Chosen. "Delivered" replaces "applied" inside consensus, so the logic of reads, leases and administration is unchanged. The applied index only bounds memory |

In the simulator, a write at a follower now takes at most 20 ms while the leader's state thread is stalled for 900 ms, and the term stays.

The split created a failure of its own: a leader whose state or admission thread hangs still sends heartbeats. It now transfers its leadership.
A follower whose admission thread hung stayed ready while its writes timed out. The same probe now runs in every role, and after 1 s the follower has no proposal
target, which both ends its readiness and stops new tasks for that thread. A bound on the queue alone would have left it ready.
The new interleavings also exposed an old race, in which a replaced process exited before any peer had received a message from it, so that no status reported the duplicate.

Admission pauses at 2 MiB in flight. That is reasoned, not measured: 100,000 writes/s of 160 bytes keep 0.7 MB in flight for 45 ms, and the former 8 MiB take 0.5 s to send to 8 relays at 1 Gbit/s.

## What it costs reads

Two local clusters of 4 controllers with `wan.json`, one before and one after the redesign of the write path, ran at the same time. One client alternated between them with 2,000 sequential HTTP reads each.
The 32 cores had a load average of 40 to 56, so all wake-ups are slow. The emulated round trip is 1 ms. Cells are the p50 in ms.

| Request | Before | After |
|---|---|---|
| `/readyz`, which stays on the API thread | 0.29, 0.26, 0.19 | 0.27, 0.26, 0.18 |
| Read at R = 1 | 0.55 | 0.73 |
| Read at R = 2 | 2.36, 2.38, 2.10 | 2.50, 2.53, 2.23 |

The two added hops cost 0.15 ms, and 0.4 to 0.6 ms at a load average of 80. The target of 2 ms is missed on this loaded machine. No timer of the product delays such a read: it consists of ten wake-ups,
two of them in the delay emulation. `ReplicatedLog.read` may be called from the API thread, which would save one, but reads pass the state thread's scheduler for fairness between clients.

## The log alone at 100,000 writes/s

Eight logs in one process, one per region of `wan.json`, with TLS, real files on one disk and snapshots of 40 MiB. The leader in Denver, whose floor is 26 ms, appended 150 bytes and a key per write, with a 250 us timer between blocks.
All twelve runs of 15 s committed about 99,000 writes/s. Other work on the machine varied, and decided the latencies more than any setting did.

| Batch interval | Commit p50, ms | Commit p99, ms | Consensus thread of the leader, % | Of a follower, % | Sync p99, ms |
|---|---|---|---|---|---|
| 0.5 ms | 34, 29, 38 | 58, 40, 67 | 57, 88, 52 | 38, 65, 32 | 9.9, 3.8, 13.8 |
| 1.5 ms | 29, 35, 35 | 41, 61, 58 | 72, 53, 54 | 50, 35, 37 | 5.4, 11.6, 11.3 |
| 3 ms | 30, 40, 38 | 41, 71, 72 | 59, 41, 42 | 37, 25, 25 | 6.1, 17.1, 15.8 |
| 3 ms, snapshots synced every MiB | 29, 37, 39 | 35, 63, 74 | 56, 46, 43 | 35, 28, 26 | 3.8, 12.2, 13.9 |

In each setting's quietest run, 0.5 ms instead of 1.5 ms saved 0.3 ms and cost 15% of a core on every controller, so small clusters now have an interval of 1 ms. That value itself was not run.
Syncing snapshots in steps lowered the sync p99 in all three pairs, and is kept; the evidence is weak.

I had expected copies to matter, and planned a cache that keeps the received buffers. In a CPU profile, the cache's copies were 3% of the leader's thread, and the key index 1%. Sends were 33% and encryption 11%.
The paged cache therefore stays, since it keeps 24 MiB out of young collections. So does the snapshot interval: recovery holds the log after the snapshot in memory, so a longer one would raise the peak.

## Fewer messages at the leader

The simulator of [replication-path.md](replication-path.md): 48 controllers, 20,000 small commands/s, virtual time without CPU cost. Proposal messages are not counted. Each row adds to the one above.

| Change | p50, ms | p99, ms | Messages/s, all | Sent by the leader | Received by it | Leader sends, MB/s |
|---|---|---|---|---|---|---|
| None | 37.6 | 49.4 | 75,500 | 11,120 | 5,270 | 8.1 |
| No commit notices to relays | 37.6 | 49.4 | 73,500 | 8,960 | 5,290 | 8.0 |
| **A relay in the leader's region** | 37.6 | 49.5 | 77,800 | 2,980 | 4,250 | 4.8 |
| Batches every 1.5 instead of 3 ms; not kept | 35.6 | 46.9 | 171,200 | 5,840 | 10,950 | 5.3 |

The last row overstates the gain for blocks, which pass one pacer instead of two, and [on separate machines](commit-latency.md) more packets took such a gain back.

## The key index

At 100,000 writes/s, about 5,000 keys are in flight. With 65,536 buckets of one index each, a computed 7.3% of unrelated reads would wait for a commit. Sixteen times the buckets would give 0.5% for 16 MiB.
A bucket now holds its newest key and one bound for the others, which gave 0.28% in `KeyIndexTest` for 3 MiB.

## As built at commit 9f978fd3

### Threads

| Thread | Owns |
|---|---|
| consensus | Elections, replication, read quorums and leases |
| state | Both state machines, writes in progress, reads, restoration, ownership, the policy |
| admission | The exchange of proposals; on the leader, also their queue, the decisions and a copy of the state |
| switch | OpenFlow connections, the topology and load view, and rule installation in slices of 1 ms |
| disk, snapshot | Log writes with group fsync; snapshot files |
| search, long-search | Path searches; a long one starts again in the second pool |
| API, background | gRPC and HTTP; large replies and the routing index |

The first four threads each have their own connection to every peer.

Protocol classes do no I/O. `server/ControllerAssembly.java` connects them, and gets its threads, clocks, random generators, peer connections
and storage from a `ControllerEnvironment`. The same assembly therefore runs on Netty and files, and in the seeded [simulator](../docs/testing.md#simulators).
The controller injects no faults and sets no thread priorities; the `local` module adds those from outside.

### Threads

The protocol runs on the **consensus thread**, and the state machines on the **state thread**. Each thread has its own connection to every peer, so
a busy state thread delays no heartbeat, vote, acknowledgement or answer to another controller's read.

One ordered queue carries everything to the state thread: committed entries, snapshots, the results of reads, and a `LogView` with the leader, the members and the
visible indexes. An entry in that queue is **delivered**. A read completes behind the entries that it depends on, and a snapshot is captured behind the entries that it covers,
so the consensus thread never waits for the state thread. A follower whose state thread lags too far stops storing entries until it has caught up.
