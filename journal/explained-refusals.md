# Refusals name their cause (WRONG-67)

**Problem.** Every `NO_PATH` said "within max_delay_us", also for a dead destination, and no refusal said what would be accepted.

**Figures after the decision.** The search of a write stays as it was. Only a logged refusal is analyzed, in the pool of long searches: two searches for `NO_PATH`, and for `NO_CAPACITY` a bisection
of at most 22 searches plus one per blocking path. Refusals are most frequent under overload, so these searches get a tenth of a thread, and 200 ms each. A dead endpoint needs no search, and is always named.

**Blocking links.** The failed search already yields a cut, but it holds every full link that was tested, dead ends included. The analysis lists the full links of the widest path, and then those of
the shortest path that avoids the list so far. Each is on a real path, and a short list is still a cut.

**Dry runs pass the leader.** Checking at the origin would repeat every rule of admission, and miss those added later. A dry run is an ordinary attempt whose decision holds only its outcome:
no record, history entry or fence. It costs one commit, and is linearizable.

**Measured** over HTTP with 3 controllers on 4 cores, 3,000 switches and 40,000 reservations, 200 sequential calls each. All had their path or figures. The commit dominates.

| Call | p50, ms | Maximum, ms |
|---|---:|---:|
| Dry run with a path | 8.6 | 45 |
| `NO_PATH` with `min_delay_us` | 9.0 | 56 |
| `NO_CAPACITY` for 4,000,000 Mbit/s | 8.4 | 22 |

## The figure has its own cause

A fuzzer with small tables got "egress_port 20 has capacity_mbps 150, of which 135 are booked; at most 0 Mbit/s fit". Each half was true: the port refused the 85 Mbit/s of the request, and a full table refused even 1.
But the message named only the port, so a user would have freed the wrong resource. The explanation now also names what refuses `max_bandwidth_mbps` + 1, unless that is the same cause. This ended two more wrong causes:

- "limited by" named the first link of the widest path that lacked the *requested* bandwidth, and not its narrowest link.
- A full transit switch was blamed whenever the search had met it, even if no path through it had the bandwidth. A refusal without figures can still do that, since ruling it out takes a search.

The lead that a full end shows `down_reason` `NO_CAPACITY` without any path did not reproduce, with or without a confirming ingress: the reason comes from a search that ignores all bookings. `TableLimitTest` keeps the case.
