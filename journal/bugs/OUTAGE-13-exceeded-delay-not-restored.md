# OUTAGE-13: exceeded delay not restored

**Found by** independent model testers of the view and of admission.

**How it showed.** After a link's delay rose, paths stayed above `max_delay_us` while a controller ran but was not ready.

**Cause.** That controller kept its share. After an inventory change the others sampled one or two random shares, and stopped if those were clean.

**Fix.** `FailureScanner` keeps the set of shares that it has not yet seen clean, after inventory changes and link failures alike, and samples from it until it is empty.
This needs no knowledge of why a controller makes no progress.

**Test.** `RestorationProgressTest.pathOverItsDelayBoundMovesAlthoughTheControllerOfItsShareIsNotReady`.

**Cost.** Every controller reads all records once after such a change, one share per 300 ms, as background work. A stalled share is restored about 1 s late.
