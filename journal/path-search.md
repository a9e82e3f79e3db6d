# Path search

## Problem

Every reservation needs the exact minimum-delay path over the links that are up and have capacity. The target is 20,000
searches/s, on a machine where a controller gets half a core. The usable links differ per request, since they depend on its
bandwidth, so an index with witness searches (plain contraction hierarchies, hub labels) is wrong as soon as one link is full.

## Method

`PathSearchBenchmark` (tools tests) books 200,000 requests of 10 to 1,000 Mbit/s with Zipf 0.99 endpoints, then times new
requests on one thread, refusals included, and compares a tenth of the results with the default finder's.

    java -cp 'bench/target/test-classes:cli/target/lib/*' \
      org.netquorum.routing.PathSearchBenchmark mesh 7 48/16/16 48/0/0 -1/0/0 -1/16/0

Networks have 30,000 switches and about 120,000 links. Besides the three generated shapes (seed 7; tuning used seed 1) there
are two without hierarchy: a uniform random graph, and a flat geometric one (7 nearest neighbors, 81 switches per path, only
60,000 requests booked). The 32-core machine was busy with other work, and candidates ran one after another, not alternately:
the same candidate varied by 1.5x. Only larger differences mean something.

## Results

Mean CPU microseconds per search, worst of three runs: all links up / a random tenth of the links down.

| Candidate | clos | rings | mesh | random | geometric |
|---|---|---|---|---|---|
| Bidirectional Dijkstra | 5,603 / 5,566 | 5,488 / 5,171 | 5,335 / 4,678 | 376 / 294 | 7,598 / 6,704 |
| The same with 16 landmarks | 182 / 220 | 93 / 86 | 277 / 182 | 418 / 594 | 835 / 1,111 |
| Contraction alone, every relaxed arc evaluated | 9 / 14 | 22 / 30 | 246 / 556 | 1,149 / 1,104 | 7,663 / 11,608 |
| Contraction, landmarks, 4 optimistic rounds | 9 / 12 | 9 / 12 | 35 / 72 | 540 / 1,600 | not run |
| **Contraction, landmarks, 16 optimistic rounds** | 8 / 11 | 14 / 18 | 49 / 58 | 391 / 1,176 | 414 / 2,456 |
| Its p99, all links up | 19 | 44 | 228 | 3,432 | 4,969 |
| Its build time in a cold JVM, ms of CPU | 350 | 338 | 673 | 1,250 | 1,064 |
| Its retained memory, MB | 8 | 8 | 23 | 19 | 31 |

The largest cut in a `NoCapacity` result had 8 links. With every link into a region full (one run, seed 3), a refusal takes
91, 117 and 651 us on the three shapes and returns exactly those 112 links. A successful search allocates only its result,
60 to 75 bytes; that refusal on the mesh regrows the memo table, 44 KB.

Unidirectional Dijkstra and a table of core distances were not built:
the generated shapes leave no core or a very small one, so the table would have nothing to speed up.

## What was tried, on the mesh

| Step | us | Lesson |
|---|---|---|
| Contraction that keeps every detour; a shortcut's weight is computed from link state when it is relaxed | 135-150 | Exact for any set of usable links, and already 10 us on clos. |
| Two optimistic rounds first | 83-102 | Evaluation, not relaxation, is the cost. |
| Climb the elimination tree without a heap; allow 4 new edges per removed one, not 2 | 62-73 | Stopping at degree 16 leaves a core of 5,000 switches and costs 144. |
| Memoize in a small hash table, not an array over all arcs; test both ends' links first; 4 optimistic rounds | 37-43 | Measured together only. A fifth of the requests fail at an end. |
| Do not evaluate the first hop eagerly; up to 12 rounds | 24-27 | Wrong guess: eager first hops save rounds (1.5 against 1.9), but each costs a deep shortcut. |

These steps used an earlier generator with a sparser backbone, so they are not comparable with the table above.

## Choice

Contraction, landmarks and 16 optimistic rounds. If more than half of the switches resist contraction, landmarks alone: on
the random graph the mean is the same, p99 falls from 3.4 to 1.4 ms, and the time with failed links halves.

Networks without hierarchy miss the target by 8x, and by far more with many failed links, because each optimistic round repeats
the search of a large core. On the geometric graph, booking all 200,000 requests took over 200 s, or more than 1 ms each.
Evaluating an arc when its target is settled, or a nested-dissection order, would be the next things to try.
