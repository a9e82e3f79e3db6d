# The search for two disjoint paths

## Problem

A protected reservation needs two paths that share no link, transit switch or risk group, each within the delay bound and with free bandwidth.
Either the bound on both paths or the risk groups make this NP-hard. A refusal of a feasible request is a wrong answer, and the leader must be able to check a refusal from a few links.

## Options

| Option | Result |
|---|---|
| The shortest path, then the shortest that avoids it | 2 searches. On rings with a bound of 1.1 times the shortest path it refuses 393 of 1,456 feasible requests; with 60 ms, 13 of 1,989. On Clos, 26 of 1,894 and none |
| Suurballe's algorithm | Rejected on paper. It minimizes the sum, so it misses pairs under a bound on each path. It knows no risk groups, and its changed weights cannot use the routing index |
| The k shortest paths, each with a search for a partner | Rejected on paper. A refusal needs all paths, and a grid of equal delays has billions |
| Branching on one shared element at a time | Rejected on paper. It also branches on elements that have a free detour, so equal delays multiply the branches |
| Branching on a minimal set of blocking risks | Chosen. Exact, and each step is an ordinary search with a filter, so it uses the index, damping and exclusions as they are |

The first two searches of the chosen option are those of the first, so the usual request pays nothing for the exactness.

## Figures

`PathSearchBenchmark SHAPE 1 pairs`: 30,000 switches, filled with Zipf-distributed reservations, about 2,000 requests that have at least one path. Single runs in CPU time of one thread, on a busy host.
With groups, each link shares a duct with other links of one of its switches. No search was aborted.

| Shape, with groups | Bound | Pairs / requests | Searches, mean / max | Mean / p99 / max, us |
|---|---|---|---|---|
| Clos | 60 ms | 1,913 / 1,986 | 2.1 / 7 | 94 / 290 / 2,405 |
| Clos | 1.1 | 1,894 / 1,986 | 2.4 / 42 | 88 / 340 / 1,036 |
| Rings | 60 ms | 1,989 / 2,274 | 2.8 / 26 | 186 / 752 / 5,637 |
| Rings | 1.5 | 1,888 / 2,274 | 3.6 / 106 | 205 / 898 / 3,949 |
| Rings | 1.1 | 1,456 / 2,274 | 7.4 / 81 | 227 / 1,266 / 2,651 |
| Mesh | 60 ms | 2,320 / 2,483 | 2.2 / 15 | 611 / 2,215 / 4,230 |
| Mesh | 1.1 | 2,290 / 2,483 | 3.1 / 96 | 739 / 3,231 / 10,112 |

Without groups the means are 17 to 25% lower on Clos and the mesh, and about equal on rings.

**The test for a risk that every path has** runs once, before the first branch. I expected it to prevent an exponential number of branches behind a single-homed end. On these networks it gains little by itself:
without it, the mean is 3.0 searches instead of 2.8 on rings and 2.5 instead of 2.2 on the mesh, and the maximum does not grow. It stays because the refusal names that risk.

## Correctness

`PairSearchTest` compares 20,000 random graphs of up to 10 switches with all pairs of all paths: whether a pair exists, both delays, and disjointness. It also checks the proof of a refusal:
no pair exists even if every link that the search did not test is free. So the leader accepts a refusal of a pair by the same rule as that of one path.

Not explored: a network with risk groups that is built to make the search exponential. A request then ends at the timeout of long searches with `OVERLOADED`, not with a wrong refusal.

## As built at commit 9f978fd3

### The search

The primary path is the shortest that has a disjoint partner, which need not be the shortest of all. `routing/PairSearch.java` is exact. Since the problem is NP-hard, a request
whose search takes too long gets `OVERLOADED`, and a background search ends after 2,048 steps.

| 30,000 switches, with risk groups | Clos | Rings | Mesh |
|---|---|---|---|
| CPU time in ms, mean / p99, with a bound of 60 ms | 0.09 / 0.29 | 0.19 / 0.75 | 0.61 / 2.2 |
| With a bound of 1.1 times the shortest path | 0.09 / 0.34 | 0.23 / 1.3 | 0.74 / 3.2 |

These are single runs of `PathSearchBenchmark SHAPE 1 pairs` on one thread, with about 2,000 queries each.
