# WRONG-651: a restore lowers revisions

**Found by** an independent model tester of the operator's tools. A reservation that was acknowledged at revision 7 read 5 after a restore, and a second write with `expected_revision` 5 succeeded.

**Cause.** The conversion of a backup was a second copy of what `accept-disks` does, without the new revision.

**Fix.** The copy is deleted, and a restore runs [the same function](../history-breaks.md).

**Other places,** all in that function, and fixed from cluster version 5:

- `DOWN` reservations kept their revision.
- The new revision had no event and no new `changed_at`. It now has a `REVISED` event with the cause `MAINTENANCE`.
- The previous revision still matched the new one, so the stale write succeeded after `accept-disks` too. The report had not seen this; a test even asserted it.

**Tests.** `HistoryBreakTest.noIdentifierOfTheLostHistoryIsIssuedAgain`, `BackupTest`, `CompatibilityContract`. The last two had required equal revisions.

**Cost.** After a break, the first conditional write of each reservation gets `REVISION_MISMATCH`. The events displace older ones of restorations, as a failure of that size would.
