# OUTAGE-12: full table blocks other writes

**Found by** an independent model tester of admission.

**How it shows.** A full flow table delays other switches' writes, and its own releases.

**Cause,** as reported; no patch has confirmed it. A write whose switch refuses rules holds its slot of the shared `InFlightWindow` for 4.5 s. `RefusalTracker.retryEntries` queues every refused entry ahead of new commands.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-12` is an expected failure. It covers one case.
