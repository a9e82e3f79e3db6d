# WRONG-34: a restored reservation is confirmed without its hops

**Found by** an independent model tester of the operator tools.

**How it showed.** A transit switch had lost its rules and did not join the restored cluster. The reservation turned `INSTALLED`, delivered nothing, and was not rerouted.

**Cause.** `IngressEntry` took a listed ingress rule as proof that an earlier owner had seen the hops confirmed. After a restore that was another history.

**Fix.** An owner confirms a path only if it has itself seen its hops confirmed. It queries them at once when it finds the ingress rule in place.

**Test.** `UnreachableSwitchTest.listedIngressRuleIsNotConfirmedWithoutItsHops`.

**Cost.** One round trip for each unconfirmed path after a takeover.

**Failed attempt.** Waiting for the periodic query delayed these confirmations by 150 ms, which `FlowCacheLagTest` caught.
