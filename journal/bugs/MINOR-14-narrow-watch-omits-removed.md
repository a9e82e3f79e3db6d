# MINOR-14: narrow watch omits removed

**Found by** an independent model tester of the clients.

**How it showed.** A topology watch of one link or switch ended with `NOT_FOUND` and never sent `REMOVED`.

**Cause.** `ViewWatch` resolves its scope in every step, and failed with the `NOT_FOUND` of that.

**Fix.** While the client holds links, a missing scope is read as empty, so the difference lists them as `REMOVED`. The next step ends the watch with `NOT_FOUND`.

**Test.** `TopologyWatchTest.watchOfARemovedLinkSendsTheRemovalAndThenEnds`.

**Cost.** The watch ends up to 200 ms later. A watch that resumes after the removal gets only `NOT_FOUND`.
