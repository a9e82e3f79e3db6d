# MINOR-9: reports not rerun

**Found by** an independent model tester of earlier bug reports.

**How it shows.** Resizes release extra meter bursts; a removed switch that returns can use a reissued link label; the Java client fails beside Netty 4.1.

**Cause,** as reported; no patch has confirmed it. Each changed meter starts full ([meter-refills.md](meter-refills.md)). A link's labels wrap after 524,272 ([inventory-removal.md](inventory-removal.md)). The Netty conflict was not traced.

**Fix.** Not reached.

**Meter bursts.** Rerun on Open vSwitch: three decreases admitted 1,104 kbit above the booking, and the control none. No new fix was attempted, since OpenFlow cannot
change a meter without the refill; [meter-refills.md](meter-refills.md) has the options.

**Test.** `known-issues/run MINOR-9` is an expected failure for the meter bursts.
