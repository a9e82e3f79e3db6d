# WRONG-921: repeated owner changes postponed link probes without a limit

**Found by** an independent model tester of the limits, by reading. It was not shown on real processes.

**How it shows.** If a switch changes its owner more often than every 1 to 9 s, it sends no probe. If both ends do, a dead link stays `VERIFIED` beyond the promised minute.

**Cause.** Each owner started the [delay of the inherited probe](OUTAGE-800-jumbo-probes-prevent-start.md) anew.

**Fix.** Owners share that delay until one keeps the switch for 14 s, by when it has probed. `OwnerChangeSeries` measures the series from the owner changes that every controller applies, so no format changes.

**Test.** `InheritedProbeTest.repeatedOwnerChangesPostponeTheProbesOnce`, which sends no probe without the fix.

**Other places.** A reconnection to the same owner also starts the delay anew, if the switch's last report is under 5 s old and it is not unreachable. That was not examined. The MTU is [MINOR-922](MINOR-922-takeover-postpones-mtu-check.md).

**Cost.** 12 to 24 bytes per switch. A later takeover of a series sends its short probes earlier or at once, at up to 5,000 a second.
