# One or two segments, the split point, and ties

## Problem

With one segment, rules merge into a tree per destination. A second segment lets many destinations share the first half of their paths, but someone must choose where it starts, and that choice sets how many rules a failure needs.

## Options

`benchmarks/SegmentSharing.java` builds each variant in the real state machine, on the same 200,000 paths, and then fails the switch that most paths cross. Its counts are deterministic. The columns name the shape, the Zipf exponent and the seed;
the choice was made on seeds 41 and 42, which are not among them.

| Variant | The second segment starts |
|---|---|
| middle | After half of the links |
| fewest-new-rules | Where the path needs the fewest new rules now |
| longest-link | After the link with the most delay |
| betweenness | At the last switch with at least half of the path's highest betweenness, from 200,000 random paths |
| degree | At the last switch with at least half of the path's highest number of links |
| best tie | As degree, on the path of equal delay with the fewest new rules, and then the emptiest switches |

Rules, the 200,000 ingress rules included:

| Variant | Clos, 0.8, 51 | Clos, 0.8, 55 | Mesh, 0.8, 53 | Rings, 0.8, 52 | Clos, 0, 54 | Rings, 0, 56 |
|---|---|---|---|---|---|---|
| per-hop | 1,504,243 | 1,498,841 | 1,834,967 | 2,202,192 | 1,494,915 | 2,163,068 |
| one-segment | 786,986 | 786,554 | 1,004,154 | 1,192,549 | 898,734 | 1,270,585 |
| middle | 473,582 | 473,902 | 606,333 | 757,002 | 541,688 | 817,088 |
| fewest-new-rules | 609,245 | 621,223 | 820,008 | 1,030,740 | 625,353 | 1,040,355 |
| longest-link | 412,673 | 413,476 | 540,068 | 631,459 | 446,173 | 685,787 |
| betweenness | 412,073 | 409,711 | 529,919 | 614,223 | 448,913 | 664,191 |
| degree (product) | 434,904 | 434,207 | 533,488 | 615,899 | 470,257 | 673,607 |
| degree, best tie | 433,986 | 433,359 | 532,885 | 613,222 | 468,712 | 665,461 |

Additions after the failure, without the ingress changes:

| Variant | Clos, 0.8, 51 | Clos, 0.8, 55 | Mesh, 0.8, 53 | Rings, 0.8, 52 | Clos, 0, 54 | Rings, 0, 56 |
|---|---|---|---|---|---|---|
| per-hop | 141,367 | 124,295 | 242,264 | 187,445 | 148,772 | 214,508 |
| one-segment | 45,414 | 40,723 | 94,747 | 74,867 | 62,721 | 95,043 |
| middle | 12,613 | 11,857 | 30,881 | 29,631 | 20,811 | 40,241 |
| fewest-new-rules | 21,471 | 20,259 | 58,540 | 56,616 | 25,361 | 68,257 |
| longest-link | 6,392 | 5,855 | 22,016 | 18,191 | 9,100 | 25,283 |
| betweenness | 6,847 | 6,718 | 23,848 | 17,788 | 10,699 | 25,439 |
| degree (product) | 9,652 | 8,186 | 21,126 | 17,665 | 13,299 | 24,217 |
| degree, best tie | 9,572 | 8,109 | 21,098 | 17,437 | 13,180 | 23,443 |

The p99 time in ms that those additions take at 2,000 changes/s per switch, and in parentheses with the ingress changes:

| Variant | Clos, 0.8, 51 | Clos, 0.8, 55 | Mesh, 0.8, 53 | Rings, 0.8, 52 | Clos, 0, 54 | Rings, 0, 56 |
|---|---|---|---|---|---|---|
| per-hop | 5,214 (5,214) | 5,878 (5,878) | 5,529 (5,529) | 3,631 (3,631) | 4,658 (4,658) | 6,090 (6,090) |
| one-segment | 1,323 (1,323) | 1,556 (1,556) | 1,795 (1,795) | 1,068 (1,068) | 2,027 (2,027) | 2,834 (2,834) |
| middle | 1,061 (1,061) | 1,293 (1,293) | 1,362 (1,362) | 783 (783) | 1,758 (1,758) | 2,010 (2,010) |
| fewest-new-rules | 366 (839) | 265 (717) | 622 (622) | 427 (427) | 413 (413) | 977 (977) |
| longest-link | 253 (839) | 266 (717) | 483 (483) | 276 (310) | 477 (477) | 502 (502) |
| betweenness | 315 (839) | 267 (717) | 467 (467) | 249 (295) | 543 (543) | 504 (504) |
| degree (product) | 189 (839) | 200 (717) | 468 (468) | 249 (295) | 343 (343) | 504 (504) |
| degree, best tie | 187 (839) | 201 (717) | 468 (468) | 249 (295) | 342 (342) | 504 (504) |

## Choice

**Two segments.** One halves the rules, but leaves a floor of 1.1 to 2.8 s, since the spines beside the failed one need a rule per destination.

**The degree.** Its floor is within 2 ms of the lowest in every run, for up to 6% more rules than the best variant. The expected winner was betweenness. It gives nearly the same rules, but its busiest switch holds up to 2.7 times as many,
and it needs an index: 64 shortest-path trees took 0.45 to 0.74 s after each change of the graph. The longest link does nearly as well here, but says nothing in a network of equal delays.
All three were measured only on generated networks, whose hubs have many links. The split point affects only the number of rules, never the path.

**What failed.** The greedy choice looked optimal and has 30 to 70% more rules: early paths split anywhere, and later ones follow them. Splitting *before* the longest link had a floor of 1.3 to 3.1 s on seed 42, like one segment.

**No tie-break.** Preferring existing segments among paths of equal delay saves 0.1 to 1.2% of the rules and nothing of the floor, even when it ignores bandwidth, and costs a search per link. Delays in microseconds rarely tie, and
the search already resolves a tie the same way each time. So the search is unchanged, every variant gets the same paths, and the accepted bandwidth is identical.

## What remains

With uneven endpoints, the busiest ingress now sets the floor: 717 and 839 ms on the Clos, against 200 and 189 ms for the shared rules. Only an indirection at the ingress can lower that.
