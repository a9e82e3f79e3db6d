# WRONG-7: restores and accepted disks repeat identifiers

**Found.** Independent model testers of the operator tools saw repeated revisions, false watcher states, refused epochs and refused view
sessions.

**Cause.** A restore added a constant to the backup, and accepted disks raised nothing.

**Fix.** `IdentifierFloors` takes the Unix time in microseconds. After accepted disks, the first entry of the term carries it, and raises
epochs, revisions, the inventory revision and watch positions. Cookies hold the lower 48 bits of a revision.

**Tests.** `IdentifierReuseTest` covers the reservation state only; nothing tests the path from the election to the switches. These tests
were not seen to fail without the fix, and the original reproductions were not rerun.

**Cost.** Recoveries depend on a correct clock. Log entries gain `recovery_time_micros`, and snapshots `watch_position_offset`. Accepted
disks reassign every switch.

**Options and limits.** The maximum of the clock and a margin fails for a backup of a restored cluster, where the margin wins for hours.
