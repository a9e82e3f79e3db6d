# OUTAGE-734: evicted reservations return to an overbooked table, and stay COMMITTED

**Found by** an independent model tester of the core, in the setting of WRONG-731 without a declared limit.

**Cause.** An overbooked destination counted as unavoidable, so the refused paths were evicted. A `DOWN` record keeps its egress entry, so that freed nothing, and it returned to the same path.
The eviction also freed the shared egress rules of the old paths, whose entries the refused rules then took.

**Fix.** A record that still holds a confirmed path with segments needs no entry for another one. If its current path needs a rule of an overbooked egress, it moves to a path with segments instead of being evicted.
A `DOWN` record prefers such a path while its egress is overbooked.

**Other places.** Other reservations to an overbooked switch can move again, by the same rule in `EndpointNeeds`. A working path whose planned move is refused there moves back.

**Test.** `FullEgressTest`, without the declared limit.

**Limit.** If the full table has lost the shared rules too, no path can be installed without a free entry. The reservation then is `COMMITTED` with `RULES_REFUSED` until there is one.
