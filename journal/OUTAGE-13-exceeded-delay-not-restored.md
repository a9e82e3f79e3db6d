# OUTAGE-13: exceeded delay not restored

**Found by** an independent model tester of the view.

**How it shows.** After a link's delay rises, paths stay above `max_delay_us` while a controller runs but is not ready.

**Cause,** as reported; no patch has confirmed it. `FailureScanner.computeShare` gives a share to every live controller, ready or not. After an inventory change, the others sample only one or two random shares.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-13` is an expected failure. It covers one case.
