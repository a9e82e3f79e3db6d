# WRONG-22: status counted removed members, and /metrics claimed leadership after a start

**Found by** an independent model tester of the operator's tools: a false "no quorum: 2 of 4" after a reboot, and `netquorum_leader 1` for 5 s after each start.

**Cause.** Status counted the list of peers to dial, which includes those of `config.json`. The metrics began with an empty status, whose leader equals its controller.

**Fix.** Status counts the voters of the newest known membership. The first status is computed before the API listens.

**Tests.** `LifecycleTest.statusAfterARebootOmitsARemovedMemberOfTheConfiguration`, and the check of `netquorum_leader` in `StatusTest`. **Cost.** None.
