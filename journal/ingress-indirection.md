# An indirection at the ingress

**Problem.** With uneven endpoints, the busiest ingress sets the tail of a restoration: it changes one rule per moved path, at 2,000 a second ([split-point.md](split-point.md)).
If its rules pointed to OpenFlow groups, one change might move many reservations.

**Method.** `benchmarks/SegmentSharing.java` admits the reference load, fails the busiest switch, and counts the changes of each ingress. The counts are deterministic.
A group may move only if all its members get the same new group and keep the rest of their path. Otherwise each member changes its own rule, and a new group is one more change. Deletions are not counted.

| Variant | A group pushes |
|---|---|
| None (product) | |
| Per stack | Both segment labels, so its members share all links. The rule pushes the service label |
| Per segment | The first segment's label |
| Forced detours | As per segment, but a group that has the failed switch inside its segment always moves as one, back to its split point. It ignores bandwidth and delay bounds, so it is a lower bound |

Changes of the busiest ingress, and in parentheses the p99 in ms that the ingresses alone force. The last column is that of the shared rules, which no group lowers.

| Shape, Zipf exponent, seed | Moved paths | None | Per stack | Per segment | Forced detours | Transit p99 |
|---|---|---|---|---|---|---|
| Clos, 0.8, 4501 | 24,203 | 1,510 (634) | 1,299 (537) | 1,427 (588) | 252 (104) | 339 |
| Clos, 0.8, 4502 | 22,554 | 368 (131) | 333 (118) | 346 (124) | 123 (34) | 233 |
| Clos, 0.8, 4503 | 19,862 | 1,098 (450) | 872 (340) | 996 (398) | 162 (52) | 166 |
| Mesh, 0.8, 4504 | 21,007 | 434 (147) | 427 (140) | 491 (158) | 374 (85) | 364 |
| Rings, 0.8, 4505 | 18,337 | 1,215 (516) | 1,134 (478) | 1,096 (458) | 337 (126) | 228 |
| Clos, 0, 4506 | 21,949 | 13 (4) | 13 (4) | 18 (6) | 15 (4) | 319 |
| Mesh, 0, 4507 | 26,438 | 16 (5) | 16 (5) | 22 (7) | 15 (5) | 547 |
| Rings, 0, 4508 | 19,701 | 14 (5) | 14 (5) | 22 (7) | 14 (5) | 367 |
| National Clos, 0.8, 4511 | 98,686 | 10,705 (4,859) | 9,175 (4,074) | 9,979 (4,495) | 1,036 (401) | 778 |
| National mesh, 0.8, 4512 | 91,157 | 8,530 (3,809) | 7,965 (3,561) | 8,225 (3,681) | 1,183 (501) | 884 |
| National rings, 0.8, 4513 | 85,199 | 1,341 (440) | 1,158 (379) | 1,181 (381) | 913 (162) | 763 |
| National Clos, 0, 4514 | 86,280 | 22 (7) | 22 (7) | 27 (9) | 18 (6) | 886 |

The reference size has 30,000 switches and 200,000 reservations, and the national one 100,000 and 1,000,000.

## Choice: no groups

**Per stack** saves the busiest ingress 0 to 21% of its changes. The expected gain was a multiple. But a busy ingress sends to thousands of different egresses, so 96 to 100 groups are needed for 100 reservations.
Nearly every reserve would pay one more change and one more table entry, and every release one more deletion.

**Per segment** shares more, with 53 to 92 groups for 100 reservations, but its members rarely move alike: each gets its own best path, usually with another split point. The busiest ingress saves at most 12%, and pays up to 57% more with uniform endpoints.
All ingresses together execute 24 to 56% more changes.

**Forced detours** are the only large gain: the busiest ingress of the national Clos would need 1,036 changes instead of 10,705, and the shared rules would set the floor again. That is not an indirection under the present decisions, but another unit of restoration:

- One search would need the summed bandwidth and the tightest delay slack of all members, and one decision would move up to thousands of records. A group that fits nowhere needs the present path as its fallback.
- Members would get a detour to the old split point instead of their best path, and a later reoptimization would still cost one change each.
- The rule that an ingress confirms one record at a time, with its own meter, would have to hold for a group. So would gates, standby paths, the audit and table bookings.

It was not built. At the reference size the ingress floor is below the target of 1.5 s in all these runs, though bench has seen 2.0 s on another seed. It is the next step for the national size.
