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
