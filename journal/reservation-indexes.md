# Indexes from links and switches to reservations

## Problem

Each of these read every record, or a controller's whole share: a link failure, any inventory change, the removal of a switch (twice), the
first label after a wrap, a delay change for watchers, and the search for paths on full links. A separate index, with its own rebuilds, covered
only retiring records. At a million records each scan stops a protocol thread for a change that concerns a few hundred of them.

## Options

The index is changed by every write on every controller, and a new leader copies it. Only the chosen option was built.

| Option | Objection |
|---|---|
| A list per link, searched on removal | A removal costs the length of the list, and one link can carry 500,000 paths |
| Doubly linked lists through the records' hops | A removal writes to two other records per hop, and so to pages that a snapshot or the leader's copy shares |
| Append-only lists with outdated entries, as the old index had | Rebuilds in proportion to all links, and lookups that cost more than their results |
| A library set or compressed bitmap per link | Two or more objects for each of 800,000 directed links |
| One int array per link, as a hash set with linear probing, copied on the first write after a copy of the state | Chosen |

The state of a slot is one byte, not a bit in three `BitSet`s: clearing the highest bit of a sparse `BitSet` scans all words below it.

## Measurements

`benchmarks/StateScaling.java` on Clos networks, on 4 cores of a machine with a load average of 20 to 60. The first two rows alternated three times.

| Build | Reservations | Heap, MiB | Apply, us per write | Allocated, bytes per write | Log, bytes per write | Snapshot read, s |
|---|---|---|---|---|---|---|
| 0.3.0 | 200,000 | 71 | 2.80, 2.54, 2.68 | 0.01 | 78 | 1.4 to 1.5 |
| Legs and indexes | 200,000 | 92 | 6.89, 5.81, 5.97 | 4.8 | 89 | 2.0 to 2.1 |
| 0.3.0 | 1,000,000 | 243 | 3.04 | 0.01 | 79 | 3.1 |
| Legs and indexes | 1,000,000 | 334 | 9.25 | 9.9 | 90 | 7.3 |
| With prefetching, booked table entries and distinct labels | 200,000 | 92 | 6.60, 6.44 | 5.4 | 93 | 2.0 to 2.6 |

The guess was 1 us for the index. The first build cost 3.3 us more than 0.3.0, legs included: each hop had four dependent cache misses,
for the array of sets, a separate array of ownership flags, the set's header and its bucket. The flag moved into the header, and
`BlockPrefetcher` now overlaps the rest. Table bookings and label usage arrived in the same build, so the last row does not show that gain by itself.
In its profile the index has 161 of 633 samples, or 1.6 us. At 20,000 writes/s the whole of applying is 13% of the state thread.

The remaining allocation is sets that reach a new maximum. Sets below 256 buckets never shrink, so it declines under a steady load.

The slowest of 20 filtered pages of 1,000, out of a million reservations, took 40 ms for the busiest source switch, 27 ms for one of its links,
and 29 ms for a state that no record has. That is the selection on the state thread, without encoding the reply.
