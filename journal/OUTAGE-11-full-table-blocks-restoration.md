# OUTAGE-11: full table blocks restoration

**Found by** an independent model tester of real switches.

**How it shows.** A full flow table deadlocks restoration.

**Cause,** as reported; no patch has confirmed it. A circular wait: the old egress rule is deleted only once the ingress confirms the new path, and `IngressGate.awaitHops` waits for the refused new rule. `AvoidedSwitches.createLinkTest` exempts the destination, so the record never becomes `DOWN`.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-11` is an expected failure. It covers one case.
