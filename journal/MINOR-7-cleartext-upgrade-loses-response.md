# MINOR-7: cleartext upgrade loses response

**Found by** an independent model tester of earlier bug reports.

**How it shows.** The JDK's HTTP client loses some responses after the cleartext upgrade to HTTP/2.

**Cause,** as reported; no patch has confirmed it. Packet captures show complete responses, so the JDK client loses them. The server could ignore `Upgrade: h2c`.

**Fix.** Not reached.

**Test.** `known-issues/run MINOR-7` is an expected failure. It covers one case.
