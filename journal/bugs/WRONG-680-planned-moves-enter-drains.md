# WRONG-680: a removal moves a working path into a drain, and the search confuses drains with flaps

**Found by** an independent model tester of admission and restoration, against a brute-force search.
An unforced `remove-link` moved a path onto a completed drain. A broken path took a drain although a link that had flapped worked. A link's drain was `BLOCKED` beside a free parallel link, if the path also crossed a drained switch.

**Cause.** Restoration saw a drained link as `DAMPED`. The search could tell neither a drain from a flap, nor one drain from two on the same link. Removals used that search unchanged.

**Fix.** `PathPlanner.findLinksWithFewestDrains` allows drained *elements* in steps: none, those of the current path, and then all. It drops each element that the result can do without.
Only a broken path gets the last step. Unforced removals and loads, and the moves of `Reoptimizer`, use `withoutFurtherDrains`. A forced removal may enter a drain, since restoration would do so right after it.

**Other places.** Loads that raise a delay, the leader's search for late reservations, the search before a preemption and `blocked` share this code. A late report now also counts for more than a drain.

**Test.** `DrainAvoidanceTest`.

**Cost.** None without drains. With one, a path that needs it takes up to four searches and one per drained element, where it took two and one per link.
