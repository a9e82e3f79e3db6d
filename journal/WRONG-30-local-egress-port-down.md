# WRONG-30: local egress port down

**Found by** an independent model tester of real switches.

**How it shows.** A reservation to the default egress port, LOCAL, shows no fault while that port is down.

**Cause,** as reported; no patch has confirmed it. `SwitchMonitor` discards reserved ports, and `FaultFinder.checkAccessPort` skips port 0.

**Fix.** Not reached.

**Test.** `known-issues/run WRONG-30` is an expected failure. It covers one case.
