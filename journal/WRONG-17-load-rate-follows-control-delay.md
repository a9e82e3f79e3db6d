# WRONG-17: load rate follows control delay

**Found by** an independent model tester of earlier bug reports.

**How it shows.** With packet loss on the OpenFlow connection, a constant 800 Mbit/s reads as 14 to 1,721.

**Cause,** as reported; no patch has confirmed it. `load_mbps` divides by the time between statistics requests, and a retransmitted request is sampled later than it was sent.

**Fix.** Not reached.

**Test.** `known-issues/run WRONG-17` is an expected failure. It covers one case.
