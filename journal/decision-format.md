# The format of decisions, and applying them

## Problem

Every replica parsed each command as protobuf, decided it, and decoded and encoded the record for the write and again for its confirmation.
That took 2.8 to 4.5 µs and allocated 1.8 KB per write, before any listener ran. The leader's admission thread also needs a state of its own, at the
moment of an election.

All figures are thread CPU time from `benchmarks/StateScaling.java` with 30,000 switches (Clos) and 200,000 reservations. A write is a reserve or a release with
its confirmation, which follows 4,000 writes later. The old code ran the same workload as commands. The machine was shared, at load averages of 10 to 57,
and rounds of one process differed by up to a factor of 1.8, so the last two comparisons ran the versions at the same time.

## Format

| Option | Verdict |
|---|---|
| Protobuf messages | The generated parser allocates, and a second parser for the same schema would duplicate it. Not built |
| The whole new record | The simplest applier, but about 190 bytes for each write and again for its confirmation, to 47 replicas. Not built |
| **Tagged operations in varints** | 78 bytes per write, against 62 for commands, which name no slot or label |

A decision is any list of operations with one sequence number, so one that changes several reservations needs no new format. A new kind of rule or path is a
new tag or path role. Removing a switch is the one operation whose effect each replica derives: listing 200,000 releases would not fit an entry.

## Apply

| Code | µs per write, range of rounds | Allocated bytes |
|---|---|---|
| Commands | 2.8 to 4.5 (one round 6.1) | 1,812 |
| Operations on encoded records | 2.2 to 3.6 | 0.01 |
| And prefetching for 64 decisions, and no link update for a confirmation that frees nothing | 1.4 to 2.6 (one round about 3.1) | 0.01 |
| And prefetching the next cache line of a probe sequence | 1.3 to 2.7; not distinguishable from the previous row | 0.01 |

Wrong guess: that parsing and allocation were the cost. Removing both gained only a quarter. Two thirds of the remaining samples were on loads: the slot's address,
its cell, the id index, the two history indexes and the links, each of which misses the cache and most of which depend on the previous one.
`BlockPrefetcher` therefore parses a batch ahead and loads each kind in a tight loop, so that the misses overlap. A block of one write gains nothing from it.

The goal of 1 µs is missed. The profile is now flat: 35% is the prefetch loops, 12% the second parse, and 53% the operations. Transparent huge pages
gave 1.8 to 2.3 µs, which is within the noise, so they stay off.

The first version of the benchmark ran the searches between the blocks, on the same core. That evicts the state, and gave 3.4 µs without prefetching and
3.7 µs with it (one run each, at different host loads). A state thread that shares its core will be nearer to those figures.

Listeners get views of the encoded record before and after a change, and decode it only if it concerns one of their switches or waiters.

## A state for the leader

| Option | Verdict |
|---|---|
| Copy all arrays | 73 MiB of new memory during the write gap. Not built |
| Every controller keeps a second state up to date | Twice the memory and apply time on 48 controllers for the sake of one. Not built |
| **Share pages, and copy one at its first write** | 0.9 to 1.3 ms, and up to 9 ms on an overloaded machine |

Only the bookings, label cursors and slot addresses are copied at once. The page copies follow during the leader's first writes, after which it holds two states.
Snapshots do not use this mechanism, since it would turn the whole state into garbage each time ([flat-records.md](flat-records.md)).

I first let the copy rebuild the set of used labels of each link whose label cursor has wrapped, as loading a snapshot did. That is one scan of all records per
such link, on the admission thread, and no short run shows it, since a cursor wraps after 524,272 paths. The sets are now shared until written, and loading builds them in its one pass.

## Memory

With a full request history, the state retains 73 MiB, against 84 MiB before. An index entry is one long (32 bits of the hash, and the value) instead of a long and an int,
which more than pays for the notice fields of a record and the log index of a history entry.
