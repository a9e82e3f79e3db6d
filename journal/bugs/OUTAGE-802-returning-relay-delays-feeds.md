# OUTAGE-802: a returning relay delayed the majority's feeds

**Found by** a model's review of 0.4.0: when a partition healed, 25 of 28 controllers logged up to 27,004 stale switches.

**Cause.** Each controller returned to a region's preferred relay as soon as that answered. The relay's other connections return up to 1.25 s later, so it could not yet supply the feeds, and `FeedRepair` had to fetch them.

**How much it explains.** Less than the review supposed. In simulated time the repair keeps every feed fresh with echo periods up to 320 ms, and first fails at 330 ms; a local cluster has 260 ms.
So healing alone makes nothing stale, but it uses most of the margin. The rest of that staleness is [a lack of CPU, and collection pauses](../view-under-load.md).

**Fix.** `RelaySelector` keeps the previous relay as a second one until the preferred one has been alive for 2 s. Feeds then stay fresh at 350 ms too, the longest period tried.

**Test.** `RelayReturnTest`.

**Cost.** For 2 s, that region has twice the messages.
