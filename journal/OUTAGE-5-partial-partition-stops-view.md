# OUTAGE-5: partial partition stops view

**Found by** an independent model tester of the view.

**How it shows.** One disconnected controller pair, or a relay without the WAN, stops reserves and restorations.

**Cause,** as reported; no patch has confirmed it. `RelaySelector` judges a relay by its heartbeats and not by the feeds that it delivers. Only topology reads ask a late owner directly. `HopExchange` has no route between two disconnected owners.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-5` is an expected failure. It covers one case.
