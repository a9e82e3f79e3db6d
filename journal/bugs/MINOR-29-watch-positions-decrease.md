# MINOR-29: watch positions decreased after a restore and `accept-disks`

**Found by** an independent model tester of the operator's tools, as a lead. A unit test confirmed it. By the code, a watcher with the higher position gets the full state, and misses nothing.

**Cause.** `accept-disks` replaced the cluster's offset by the time. A restored cluster's log indexes already start at the time, so its positions fell by that offset.

**Fix.** The two offsets are added.

**Test.** `WatchPositionsTest`.

**Cost.** None.
