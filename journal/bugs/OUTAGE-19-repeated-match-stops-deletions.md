# OUTAGE-19: a repeated match stops all deletions

**Found by** an independent model tester of real switches. Reserving a released match again, 8 times per second, left 397 stray meters after 30 s.

**Cause.** `FLOW_REMOVED` arrived after the match had a new rule, so the owner took its own deletion for another writer's. Each resulting listing restarted every grace period.

**Fix.** A removal counts only if its cookie is that of a rule that must stay.

**Test.** `TableRepairTest.lateReportOfOurOwnDeletionCausesNoListing`.

**Cost.** None. Another writer that deletes our rules every second still postpones the deletions.
