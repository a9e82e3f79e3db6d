# CRASH-903: an edit of a service within one switch halted the controller

**Found by** an independent model tester of the record. The code was never released.

**How it showed.** `PATCH` with `protection: STANDBY` on an Ethernet service between two ports of one switch. If the view was overdue, as after a pause of 0.6 s, the controller exited with status 70. Any application token could send it.

**Cause.** The write waited for a fresh view with the path that it would take. `FreshViewWaits` read that path's first link, and it has none.

**Fix.** A path without links has no silent end. The write gets its `NO_PATH` once the view is current.

**Other places.** The other reads of a path's first or last link in admission, the bookings and the encoder test for an empty path, or get only paths with segments.

**Test.** `WriteScenariosTest.protectionOfAServiceWithinOneSwitchWaitsForAnOverdueView`. **Cost.** None.
