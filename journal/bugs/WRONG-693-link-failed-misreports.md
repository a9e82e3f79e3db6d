# WRONG-693: events misreport link failures

**Found by** an independent model tester of an operator's daily work.

**How it showed.** `LINK_FAILED` said that 45 reservations moved when 5 did. The removal of a link with a standby path was logged as a failure. A lost standby path raised the revision twice.

**Cause.** Every kind but `DOWN` counted as moved. Standby paths leave a removed link in the background, with the cause `LINK_DOWN`. Two controllers proposed the same retirement, and `hasSamePathSince` ignores a lost standby path.

**Fix.**
- From version 5, only a change of the path in use counts. A failure that hits only standby paths has an event with counts of 0.
- The leader logs a restoration off a removed link as `INVENTORY_CHANGE`, with the token of the removal (`RestorationContexts`). That covers forced removals too. A later leader does not know that token, and logs `LINK_DOWN` without a link, which is no failure.
- A change that gives up a standby path that is already gone is superseded, whatever its cause, so also in a drain.

The last two are choices of the leader, and need no version.

**Not changed.** A removal books no detour for a standby path, and its dry run omits it. The path in use is not affected, and the background search replaces the standby path or retires it.

**Tests.** `EventTest.failureCountsNoChangeOfAStandbyPath` and `removalOfAStandbyPathsSwitchIsNoLinkFailure`, and `PreemptionPlanningTest.secondRetirementOfAStandbyPathRaisesNoRevision`.

**Cost.** One map entry on the leader per removed directed link.
