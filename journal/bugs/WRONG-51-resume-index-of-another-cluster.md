# WRONG-51: a watcher of a re-created cluster kept the old cluster's state

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** A watch that resumed with another cluster's `resume_index` got no `reset` once the new log had passed that index. It would keep reservations that do not exist, and miss earlier ones that do.

**Cause.** Until a restore or `accept-disks`, a position was the bare log index, which every cluster uses.

**Fix.** Those positions now have an offset between 2^44 and 2^50, from a hash of the cluster id. A foreign position is then before or ahead of the log, and both cause a reset.

**Test.** `WatchTest.resumeIndexOfAnotherClusterGetsTheFullState`, on two real clusters, fails without the fix.

**Cost.** A watch that resumes with a position of 0.2.0 gets the full state once. Nothing stored changes.
