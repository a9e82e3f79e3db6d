# WRONG-10: replies precede datapath

**Found by** an independent model tester of real switches.

**How it shows.** Open vSwitch forwards by its cached old rules after `INSTALLED` or `confirmed`, for up to 168 ms in tests.

**Cause,** as reported; no patch has confirmed it. `IngressEntry.report` runs at the barrier reply, but Open vSwitch revalidates its flow cache later. OpenFlow 1.3 cannot report that, so a fix must assume a bound.

**Fix.** Not reached.

**Test.** `known-issues/run WRONG-10` is an expected failure. It covers one case.
