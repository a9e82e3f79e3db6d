# OUTAGE-21: distant switch is stale

**Found by** an independent model tester of the view.

**How it shows.** A healthy switch at a round trip of 140 ms is mostly stale. Adding a link briefly refuses reads.

**Cause,** as reported; no patch has confirmed it. `SwitchMonitor.tick` keeps one echo in flight, so the age reaches two round trips, and `FeedPublisher` excludes the switch at 280 ms. `FreshnessGate` does not wait for the ports of a new link.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-21` is an expected failure. It covers one case.
