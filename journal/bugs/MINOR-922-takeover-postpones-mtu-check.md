# MINOR-922: an owner change postpones the check of the MTU (open)

**Found by** an independent model tester of the limits, by reading.

**How it shows.** The next full-size probe comes up to 110 s after the last one, instead of 50 s, and later still after further changes. A lowered MTU drops the largest packets meanwhile, unless the other end notices it.

**Cause.** A new owner that inherits the largest MTU sends a short probe, and measures only in its next round.

**Not built.** A first probe of 1,526 bytes would fix it. But padded probes in a takeover caused [OUTAGE-800](OUTAGE-800-jumbo-probes-prevent-start.md), so that needs a run at the full size.

**Test.** `InheritedProbeTest.mtuIsCheckedWithinAMinuteDespiteAnOwnerChange` is an expected failure.
