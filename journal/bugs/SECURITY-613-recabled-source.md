# SECURITY-613: a recabled source bypassed its gate

**Found by** an independent model tester of the data plane, with real packets.

**Symptom.** A source without a control connection had a released service, whose path a gate had freed. Its cable moved to another port of the neighbor, and the inventory followed. The released frames reached the next customer's VLAN.

**Cause.** The new link got its segment entry before any probe, and other paths kept the shared rules alive.

**Fix.** Invariants 1 and 2 of [port roles](../port-roles.md), which also has the cost and the failed attempt.

**Tests.** `PortRoleTest` traces a packet in every millisecond.

| Other place | Result |
|---|---|
| The cable is swapped, and the inventory is unchanged | Had the bug; fixed |
| The next link of the old port opens the gate | Had the bug; fixed, since the new port does not depend on the gate |
| The first link is added again after that | Had the bug; fixed. The owner of an unreachable switch now withdraws the probe result of a removed link |
| The source returns, and is verified before it has deleted the rule | Fixed by invariant 2 |
| Per-hop paths | Refuted: their rules match the port, and a freed path has none |
