# MINOR-8: check reports upgrade

**Found by** an independent model tester of earlier bug reports.

**How it shows.** `check` reports false F3 violations across the upgrade from 0.1.0.

**Cause,** as reported; no patch has confirmed it. `ForwardingCheck.checkRuleTimes` takes the documented conversion of old rules for a rewrite. A history does not record what distinguishes the two, so a test needs a running 0.1.0.

**Fix.** Not reached.

**Test.** None.
