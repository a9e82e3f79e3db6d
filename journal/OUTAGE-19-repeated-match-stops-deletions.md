# OUTAGE-19: repeated match stops deletions

**Found by** an independent model tester of real switches.

**How it shows.** Reserving released matches again, several times per second, stops all deletions on the switch.

**Cause,** as reported; no patch has confirmed it. `FLOW_REMOVED` arrives after the match has a new rule, so `RuleTable.isRemovalExpected` attributes the deletion to another writer. The resulting listing restarts every grace period.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-19` is an expected failure. It covers one case.
