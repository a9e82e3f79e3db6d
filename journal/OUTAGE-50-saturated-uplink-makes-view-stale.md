# OUTAGE-50: a follower's saturated uplink makes its switches stale

**Found by** an independent model tester, as a lead: 16 s of `STALE_VIEW` with an uplink of 1 Mbit/s.

**How it shows.** The slow uplink alone caused no refusal. Once that follower forwarded an inventory of 3 MB to the leader, its switches were stale on and off for the 30 s observed:
9 of 66 reads were refused with a queue of 20 ms on the link, and 13 of 48 with one of 400 ms. The write did not complete in that time. No reply was wrong.

**Cause,** inferred from those runs. The upload, the echoes to the switches and the feed share the link, so queueing and retransmissions take the reports past the age bound.

**Fix.** None was tried. The view already has its own connections; the upload would have to be paced below a bandwidth that the controller does not know.

**Test.** `known-issues/run OUTAGE-50` is an expected failure.
