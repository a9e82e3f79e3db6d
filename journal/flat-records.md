# Reservation records in int arrays

## Problem

With 48 controllers on one machine, young collections paused for 35 to 120 ms and set the p99, and after six minutes the old
generations were full. On separate machines, 19 of 48 controllers exceeded 1 GiB. A reserve left eight long-lived objects on every
replica, and the watch buffer kept each intermediate version of a record alive until it was promoted too.

## Options

Only the last was built.

| Option | Estimate |
|---|---|
| One immutable array per record | A sixth of the objects but half of the bytes, and the same garbage in the old generation |
| Append-only pages with compaction | Few objects, but 2.5 MB/s of old garbage at 7,500 writes/s |
| Pages that are copied on write after a snapshot | Random writes touch every page within a second: 32 MB of garbage per snapshot |
| A bulk copy for each snapshot | 30 MB on the log thread, and ten times that at ten times the size |
| **Cells in pages with free lists; a cell that an open copy contains is not reused** | No long-lived garbage, and a snapshot copies only the addresses |

A first version retained every replaced cell while any copy was open. A slow watcher could then have made the pages grow without
bound, so a copy now retains only its own cells. Copies are referenced weakly, since a cancelled watch never finishes its copy.

The price is a decode per access, about 3% of a loaded controller's CPU. Scans therefore test the encoded form (`usesAny`). I had
overlooked the failure scan at first: decoding every record made it 12% of a controller in a storm.

## Results

24 controllers, 15,000 switches and 100,000 reservations at 3,500 to 4,000 writes/s, one run each on a busy machine. The rows are
cumulative and differ in how overloaded they were, so they do not isolate the changes.

| Code | Young pause p50, p99 |
|---|---|
| Objects (with the optimizing compiler, on more cores) | 132 ms, 474 ms |
| Flat records and watch buffer | 43 ms, 378 ms |
| And a paged log cache, and thread priorities | 6 ms, 35 ms |

On separate machines, with the paged log cache, the resident size fell from 0.66 to 1.45 GiB to 0.56 to 0.66 GiB.
