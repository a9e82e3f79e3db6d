# WRONG-29: takeover forgets failed bfd

**Found by** an independent model tester of real switches.

**How it shows.** After a takeover, a link with failed BFD reads `UP` if its switches have no other live port.

**Cause,** as reported; no patch has confirmed it. `SwitchMonitor.reportsLiveness` starts as false in each session, and only a port with `OFPPS_LIVE` sets it.

**Fix.** Not reached.

**Test.** `known-issues/run WRONG-29` is an expected failure. It covers one case.
