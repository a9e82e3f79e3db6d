# OUTAGE-441: a controller keeps switches that it reaches too slowly

**Found by** an independent model tester of the degradation for a late feed, which it had expected to make ownership flap.

**Symptom.** Three controllers own 20 switches each. The round trip between one of them and all switches rises to 600 ms, while its peers stay near.
Its switches become stale, and about 80% of the reserves get `STALE_VIEW`, although the other two controllers reach those switches at once. With 100 ms, none does.

| Code | Ownership | `STALE_VIEW` from 25 to 45 s |
|---|---|---|
| Before the degradation for a late feed | Never moves | 78 of 98 |
| With it | Degraded after 5 s, and gets the switches back 15 s later. It was not degraded again in a further 110 s | 81 of 98 |

**Cause.** Inferred, not traced: a slow switch is excluded from its owner's watermark, so the feed is timely while all its switches are stale. Nothing else compares an owner's round trip to a switch with that of the other controllers.

**Test.** `known-issues/run OUTAGE-441`.
