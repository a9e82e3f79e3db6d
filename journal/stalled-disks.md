# Disks that hang, and output that blocks

## Problem

A preloaded library blocked `fsync` in chosen controllers of a local cluster: 7 controllers in 3 regions, with mostly
reads, so W was 6. With two followers blocked, release 0.1.0 completed no write in 10 s, kept W at 6, and all seven
reported ready. A blocked leader kept its role. Heartbeats deliberately do not wait for the disk, and the policy,
elections and readiness used nothing else.

## Options

| Signal | Assessment |
|---|---|
| Stop heartbeats while an fsync is overdue | Needs no new message, but slowness that all disks share would cause elections, and a lease could not be returned. Not built. |
| Each controller reports its own fsync time | Misses a replica that gets heartbeats but no entries. Not built. |
| **The leader measures each voter's durable index against the commit index** | It is relative to the majority, so shared slowness implicates nobody. It also proves that a quorum exists without the leader before the leader gives way. |

The relative measure is blind when a majority hangs, because nothing commits. The same tracker therefore also runs
against the last index, with 5 s instead of 1 s.

Readiness needs both the leader's verdict and a slow local fsync. With the verdict alone, a follower that lags for lack of
CPU would lose its switches during a storm, which adds load. A new leader starts without verdicts, so a vote that is not
yet durable stands in for one.

| Blocked | Release 0.1.0 | Now |
|---|---|---|
| Two followers, for 10 s | 0 writes succeeded | 75 of 75 succeeded; the slowest took 1.5 s; W fell to 4 |
| The leader | Still the leader after 18 s | Replaced after 1.1 s |

With 5 controllers at 2,000 requests/s and the leader blocked for 42 s, no request failed and the history passed the
checker. The slowest installation took 6.5 s, because an owner that is not ready keeps its switches for 5 s. An idle
cluster does not notice a hung disk until its next write.

## Overload

The log shed every command of the reservation class, including the retirements, releases and restorations that end the
overload. A priority queue would reorder a release and the reserve before it, and a flag in each command would be
stored for ever. Instead the one queue has a higher bound for those commands, and asks the state machine for a
command's kind only while it sheds.

## Logging

slf4j-simple writes on the calling thread, so a full pipe stopped whichever thread logged next. Logback's
`AsyncAppender` drops messages instead of blocking, and bounds the flush at exit. It is configured in code. Over 25
alternating runs on a shared machine, `status` over TLS took 348 ms at best and 392 ms at the median in release 0.1.0,
and 347 and 410 ms in a build with Logback and other changes. `java.util.logging`, which gRPC uses, and the JVM's own
warnings were two more synchronous writers.

## As built at commit 9f978fd3

### Stalled replicas

A controller whose disk hangs still answers heartbeats, so the leader's `StallDetector` measures durable progress.
A voter is **stalled** if it has not stored an entry 1 s after its commit, or 5 s after its creation. The leader names
the stalled voters in every append.

- The policy does not count a stalled voter, and lowers W. A lease is returned without a disk write.
- A leader that is stalled while the others commit, or while a majority of working disks waits for its own, transfers its leadership. No transfer goes to a stalled voter.
- A leader also transfers its leadership if it is [degraded](slow-hosts.md#slow-hosts), if its state thread has left entries unapplied for 1 s without progress, or its admission thread has not responded for 5 s.
- A stalled controller is not ready, whether its disk or its network is the cause. It refuses writes, and loses its switches after 5 s.
- The same applies to a follower that has not applied an entry 5 s after its commit, and to a controller whose state thread has hung for 5 s.
- It also applies to a follower whose admission thread, which sends its proposals, has not responded for 1 s. It queues no further proposals for that thread.
