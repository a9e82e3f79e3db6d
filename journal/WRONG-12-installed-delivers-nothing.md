# WRONG-12: installed delivers nothing

**Found by** an independent model tester of real switches.

**How it shows.** `INSTALLED` delivers nothing with a transit rule lost from a full table, packets that arrive over the path's first link, a cloned switch or a spanning tree.

**Cause,** as reported; no patch has confirmed it. `PathHealth.needsPath` moves only unconfirmed paths off a refusing switch, and owners do not report which rule is missing. The ingress rule does not clear `in_port`, so OpenFlow drops output to the arrival port. Cloned switches and ports that a spanning tree blocks are not detected.

**Fix.** Not reached.

**Test.** `known-issues/run WRONG-12` is an expected failure. It covers one case.
