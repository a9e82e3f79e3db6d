# WRONG-681: a path stays on an excluded link, and a standby path never returns

**Found by** an independent model tester of admission and restoration. The only detour was full when a link joined an excluded risk group, and the path stayed after a release had freed it. A standby path stayed on a route of 100 times the delay after a repair.

**Cause.** Only a search that found a better route asked for another sweep. A better standby path counted only if the best pair had the current primary path.

**Fix.** A slot is pending from its selection until a search for it meets no obstacle: no full link, no missing candidate, no restricted path and no move that is still to be made. `ReturnSweep` visits the pending slots every 30 s.
That the slot is marked *before* its search also covers batches that are dropped. A protected record gets a second candidate, which keeps its primary path.

**Not chosen.** A full sweep after every release would never end under ordinary load. Waking records by link needs an index of what blocks whom, and misses labels, table entries and memory.

**Other places.** An Ethernet path on a lowered MTU and a return to a full route take the same code. A switch that stops refusing rules now starts a sweep too.

**Test.** `PendingMoveTest.pathLeavesAnExcludedLink*`, `pathReturnsOnceARelease*` and `standbyReturns*`.

**Cost.** One search per 30 s for each record whose search meets a full link, also in a calm network. That is at most the cost of the sweeps while links keep changing. A move that was found no longer causes a second full sweep.
