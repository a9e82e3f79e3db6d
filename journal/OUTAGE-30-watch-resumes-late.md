# OUTAGE-30: watch resumes late

**Found by** an independent model tester of the clients.

**How it shows.** After an outage, a Java client that only watches resumes late: by 18 s after 48 s.

**Cause,** as reported; no patch has confirmed it. `Watch.receiveMessages` never suspends a failed endpoint, so `Endpoint.checkHealth` never resets the channel's exponential backoff.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-30` is an expected failure. It covers one case.
