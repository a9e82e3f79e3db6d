# WRONG-50: `INSTALLED` reads as `COMMITTED` after the upgrade from 0.2.0

**Found by** an independent model tester of the operator's tools.

**How it showed.** After an upgrade under load, 3 to 5 of 96 writers read `COMMITTED` for a revision that had been acknowledged as `INSTALLED`, until its switch confirmed it again.

**Cause.** Release 0.2.0 answered from a [direct notice](../direct-notices.md), before the confirmation was logged, and its reads superseded such a revision. That step was deleted with the notices, although stored logs still have such records.

**Fix.** A state from a snapshot of an earlier release may have open notices. The first leader logs `CLOSE_NOTICES`, which gives each such record a new, equivalent revision. No controller is ready, or answers a read of reservations, before it has applied that.

**Test.** `OpenNoticeUpgradeTest`.

**Cost.** One operation, and one field of the snapshot header.
