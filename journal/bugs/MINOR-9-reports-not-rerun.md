# MINOR-9: reports not rerun

**Found by** an independent model tester of earlier bug reports.

**How it shows.** Resizes release extra meter bursts; a removed switch that returns can use a reissued link label; the Java client fails beside Netty 4.1.

**Cause,** as reported; no patch has confirmed it. Each changed meter starts full ([meter-refills.md](../meter-refills.md)). A link's labels wrap after 524,272 ([inventory-removal.md](../inventory-removal.md)).

**Netty 4.1: fixed.** The client used `MultiThreadIoEventLoopGroup`, which only 4.2 has. It now uses `NioEventLoopGroup`, which 4.2 deprecates.
The build runs `NetquorumClientTest` a second time on 4.1.138, which takes 12 s; all its tests failed there before. TLS was not tried on 4.1.

**Meter bursts.** Rerun on Open vSwitch: three decreases admitted 1,104 kbit above the booking, and the control none. No new fix was attempted, since OpenFlow cannot
change a meter without the refill; [meter-refills.md](../meter-refills.md) has the options.

**Test.** `known-issues/run MINOR-9` is an expected failure for the meter bursts.
