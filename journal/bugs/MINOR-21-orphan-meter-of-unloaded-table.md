# MINOR-21: an owner that unloads tables leaves an orphan meter

**Found by** a model developer, by reading the fix of LOSS-24.

**How it showed.** In virtual time, with more rules than the owner's memory holds: on a switch whose replies take 250 to 350 ms, an unused meter was still there after 30 s. It was not run on a real switch.

**Cause.** `CommandWriter.runAfterDeletions` took the inspection of a meter for its deletion. The switch counted as converged, and its table could be unloaded before `DeleteMeter` was sent, in every round of the rotation.

**Fix.** The task also awaits the meter deletions that preceded it, until each is sent or its meter proves to be shared. Later deletions do not delay it.

**Test.** `TableRotationTest.orphanMeterIsDeletedBeforeItsTableIsUnloaded`. Without the fix, 3 of its 9 delays fail.

**Cost.** A table with an orphan meter stays loaded for one more round trip to its switch.
