# OUTAGE-39: frequent inventory changes starve a distant inventory write

**Found by** an independent model tester of the API.

**How it showed.** While one client changed the capacity of a link 17 times per second, the removal of another link at a controller 120 ms away got `OVERLOADED`.

**Cause.** An `InventoryChange` applied only to its `base_revision`, so any change within the origin's round trip was a conflict.

**Fix, partial.** A change carries a hash of the switches, ports and removal flags of its base, and applies to any inventory with that hash.
The inventory fences already refuse it if an element that it names has a newer write. Its reply lists only its own changed values.

**What remains.** A change names elements by index, so additions and removals still conflict with all other changes. A turn for the origin, or changes that name elements by id, were not tried.

**Tests.** The last three cases of `ChangingInventoryTest`. `known-issues/run OUTAGE-39` shows what remains.

**Cost.** One new field in the log, and one pass over the inventory per change at the origin, and at each controller if the revision has moved.
