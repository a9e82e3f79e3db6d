# A small change of a large inventory

## Problem

Removing one link among 400,000 took 8.3 s in d1b5bbc, and 0.6 to 3.3 s after the reservation indexes existed. Reading the code gave three causes.

1. Each application of a change built a whole `Inventory` (100,000 hash insertions and arrays) and a whole `LinkBookings`. A removal applies its change
   nine times: in the origin's refusal check, its detour plan, admission's check, its simulation, and the two states.
2. Six listeners on the state thread compared all 800,000 directed links.
3. The routing index was discarded, and rebuilding it takes 1.5 to 2.5 s. Meanwhile searches used an unindexed graph, whose construction made 100,000 hash maps.
   The cache held one version. On the leader, admission is ahead of the state, so each search of the state thread in that interval built that graph again.

## Design

- `GraphEditor` copies only the arrays that change. A removal copies a bit set and one array of references.
- `findChangedLinks` skips shared arrays and compares the others with `Arrays.mismatch`. It also works across a snapshot, where a logged list of changes would not.
- `GraphUpdate` adapts the contraction hierarchy. It keeps every alternative, so a removed link is like one that is down, and no new index is needed.
  A new link, or one with a new delay, becomes an edge of the core, and its ends join the core with their ancestors in the elimination tree.
  Landmarks are dropped until the rebuild. The unindexed finder is now the update of the empty index.

| Option for an added link | Why not |
|---|---|
| Search the old index until the rebuild ends | Paths are not minimal, and each refusal needs the slow search |
| Search to and from each added link on the old index | Quadratic in the added links, and the full links of a refusal are no longer one cut |
| Repair the landmark distances | Up to 16 runs of Dijkstra's algorithm, for a gain that lasts 2 s |
| Paged arrays in `Inventory` | An indirection in every search, to save a 3 ms copy |

`PathFinderPropertyTest` compares adapted indexes with JGraphT after random changes.

## Measurement

Three controllers on 5 cores, 103,000 switches, 412,000 links and 1,300,000 reservations; only 3,000 switches were connected. Times of HTTP calls in ms, five of each, 0.5 s apart.
The changes were measured together, not each by itself.

| Change | Before | After |
|---|---|---|
| Remove a link without paths | 618, 698, 1,031, 1,308, 1,496 | 37, 41, 59, 86, 125 |
| Add it again | 548, 752, 1,007, 1,008, 1,480 | 12, 14, 19, 28, 71 |
| Add a new link | 712, 753, 777, 827, 1,121 | 39, 54, 60, 122, 502 |
| Remove a link with up to 561 paths | 937, 1,103, 1,489, 2,062, 3,310 | 98 and 221 |

The first three rows of "after" had no switch connected, and the last was taken during the oscillation of [rebalancing-rate.md](rebalancing-rate.md), in which the others took up to 911 ms.
In the slow additions, three controllers rebuilt their indexes on the same 5 cores.

## What remains proportional to the state

A removal copies the state twice for its detours. The copy shares pages, so it is short, but each page that is written later is copied once.
A new link copies 24 MB of flat arrays per application. The leader plans one round of owners after each change.
