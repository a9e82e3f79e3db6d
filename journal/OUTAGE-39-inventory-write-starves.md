# OUTAGE-39: frequent inventory changes starve a distant inventory write

**Found by** an independent model tester of the API.

**How it showed.** While one client changed the capacity of a link 17 times per second, the removal of another link at a controller 120 ms away got `OVERLOADED`.

**Cause.** An `InventoryChange` applied only to its `base_revision`, so any change within the origin's round trip was a conflict.

**Failed attempt, undone.** Commit 13461bb let a change apply to any later inventory with the same switches and ports, and relied on the inventory fences for its values.
That lost acknowledged writes ([LOSS-23](LOSS-23-inventory-write-restores-old-value.md)), and let two spellings of one region in. It also left additions and removals in conflict, since a change names elements by index.

**Not tried.** The same with a base that is at least as new as the request's fence; a turn for the origin; changes that name elements by id.

**Test.** `known-issues/run OUTAGE-39` is an expected failure.
