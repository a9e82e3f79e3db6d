# Paths share their rules

## Problem

Each reservation owned a rule on every hop: 1.43 million rules in the standard run. The failure of the busiest spine needed about 160,000 additions, 14,000 of them on one
switch, so switches that change 2,000 rules/s set a restoration time of 4 to 7 s that no number of cores could lower.

## Design

A path refers to at most two chains of immutable rules and a service rule. [split-point.md](split-point.md) has the measurements of one and two segments, [shared-labels.md](shared-labels.md) the labels,
and [path-conversion.md](path-conversion.md) the paths that cannot use segments. These choices were compared by reasoning, unless they have numbers.

| Question | Options | Choice and reason |
|---|---|---|
| Who counts a reference | Every hop of every path; or a path for the first rule of each segment, and a rule for its successor | The second. A change stops at the first rule that another path uses: three lookups and about one more per new rule, in place of 8.5 |
| How a segment ends | Label 0; popping at the previous switch; a rule of the last switch | A rule, one per switch. Label 0 matches on every switch, so a swapped cable would pass it. Popping early saves 30,000 rules of 435,000, but puts a lone service label on a link, where it would meet the per-hop rules |
| What a decision carries | Only the labels; or also each new rule | Also the rules, 6 bytes per write on average. Applying chooses nothing, and an owner can install a rule from an uncommitted block without the state before it |
| An unused rule | Stays in the state for a delay, and can be used again; or leaves at once | Leaves at once, as a per-hop rule does. The owner already deletes after a grace period, or sooner if it needs the entry. Keeping it in the state needs a second clock, and evictions as decisions |
| The labels in a record | Only the three of the stack; or one per link | One per link, 26 bytes more. A record then decodes without the table, on any thread, and both forms of a path look alike |
| Storage | One table; or a table per switch | Per switch, one int array that is copied on the first write after a copy of the state. A takeover lists one switch's rules without a scan |

## Bookings

A shared rule is booked once. A second count, of current paths only, tells which rules a confirmation will free, since a refusal waits for those.

The search still requires a free entry on every switch that a path enters, because it cannot know which rules the path will share. That also proves that the per-hop form fits, which is the fallback when
the shared form does not: it needs two entries where a segment ends. So no refusal and no proof of one changed.

**Wrong guess.** The first version let a `DOWN` reservation with segments keep nothing at its egress, on the argument that it then holds nothing that others wait for.
`TableLimitTest.restorationsCompleteWithoutAnyFreeEntryAtTheirEnds` failed with segments: at a full destination, 40 reservations that needed no new rule there stayed `DOWN`. Such a leg now keeps its references to the two
egress rules. They are found by their actions, so the record stores only one bit.

The memory estimate keeps room for a rule on every hop, and adds what the shared rules need beyond that. It adds nothing once a rule serves two hops on average; the reference load has 5.5.

## The cost of applying

Every controller applies every write. `benchmarks/StateScaling.java` on the Clos with 200,000 reservations and huge pages; thread CPU time on a host with a load average above 100. The builds of the first three rows ran side by side, three times.

| Build | Apply, us per write | Heap, MiB |
|---|---|---|
| 0.3.0 | 2.31, 2.20, 2.36 | 71 |
| Segments; prefetch the rule of every hop, and the index for every change | 7.26, 7.31, 6.95 | 112 |
| Segments; prefetch the three rules that a path refers to, and the index only where it changes (chosen) | 6.55, 6.44, 6.57 | 112 |
| The same, with per-hop paths | 5.72 | 93 |
| The same, with segments and 1,000,000 reservations | 6.47 | 352 |

The aim was the 0.3.0 row, and it is missed. Segments add 0.8 us and 19 MiB, and the tighter prefetch gives back 0.7 us; its two parts were not measured apart.

Without any prefetch of rules, their lookups had 27% of the samples. Prefetching every hop cut that to 5%, and took 15% itself, since most of those rules are never touched: the total stayed at 8.5 us without huge pages.
The rest of that profile is flat and consists of cache misses: the index by link 20%, the request history 9%, bandwidth 8%, parsing each block twice 6%. At 20,000 writes/s, applying is 13% of one thread.

Not built: indexing a path only under its two first rules, and answering a query by link with a walk up the trees. That would replace 6.5 index entries by 2, for an estimated 1 us and 35 bytes per path,
but makes a query cost the degree of each switch that it passes.

## As built at commit 9f978fd3

### Rule counts

    java -Xmx4g -cp 'build/lib/*' benchmarks/SegmentSharing.java clos 0.8 51

This counts rules in the real state machine, without a cluster, for 200,000 reservations on 30,000 switches. It then fails the switch that most paths cross.
The floor is the p99 time that the switches need for those additions and the ingress changes, at 2,000 changes/s each.

| Shape, Zipf exponent, seed | Paths moved | Rules, per hop | Shared | Additions, per hop | Shared | Floor in ms, per hop | Shared |
|---|---|---|---|---|---|---|---|
| Clos, 0.8, 51 | 21,851 | 1,504,243 | 434,904 | 141,367 | 9,652 | 5,214 | 839 |
| Clos, 0.8, 55 | 19,007 | 1,498,841 | 434,207 | 124,295 | 8,186 | 5,878 | 717 |
| Mesh, 0.8, 53 | 29,591 | 1,834,967 | 533,488 | 242,264 | 21,126 | 5,529 | 468 |
| Rings, 0.8, 52 | 19,193 | 2,202,192 | 615,899 | 187,445 | 17,665 | 3,631 | 295 |
| Clos, 0, 54 | 22,656 | 1,494,915 | 470,257 | 148,772 | 13,299 | 4,658 | 343 |
| Rings, 0, 56 | 21,857 | 2,163,068 | 673,607 | 214,508 | 24,217 | 6,090 | 504 |
