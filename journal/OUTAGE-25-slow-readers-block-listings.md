# OUTAGE-25: slow readers block listings

**Found by** an independent model tester of the clients.

**How it shows.** Two slow readers block all listings. A slow watch or `list` never completes.

**Cause,** as reported; no patch has confirmed it. `LargeReplyLimiter` does not evict slow readers. `StallTimeout` sees progress only at a `WINDOW_UPDATE`. `RetryingCall` ends an attempt after 6 s even while its reply arrives.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-25` is an expected failure. It covers one case.
