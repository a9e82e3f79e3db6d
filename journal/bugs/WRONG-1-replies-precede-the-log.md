# WRONG-1: freed bandwidth read as booked again

**Found by** an independent model tester of recorded histories. `confirmed` also went from true to false, and a watch delivered `COMMITTED` after `INSTALLED`.

**Cause.** The ingress owner's [direct notice](../direct-notices.md) answered a write before the log held the confirmation. Commit 40f6dde has the notices.

**Fix.** Commit 51d87df removes them: a reply states only what the log holds. Their supersession entries in logs of 0.2.0 still replay.

**Test.** `UnconfirmedReleaseTest`, `CompatibilityTest`.

**Cost.** `INSTALLED` and `confirmed: true` take a second commit, about 30 ms across regions.
