# OUTAGE-28: rule audit stalls switch

**Found by** an independent model tester of real switches.

**How it shows.** The periodic listing of a large flow table makes a healthy switch stale for seconds, or fails its BFD.

**Cause,** as reported; no patch has confirmed it. `RuleAudit.startListing` requests all tables and cookies in one multipart request, and echo and barrier replies queue behind its reply.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-28` is an expected failure. It covers one case.
