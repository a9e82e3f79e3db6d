# SECURITY-614: a service on the port of a removed link received another customer's packets

**Found by** an independent model tester of the data plane, with real packets.

**Symptom.** The path of a source without a control connection stayed on a removed link. A new Ethernet service took that link's port, and its host received the labeled packets.

**Cause.** Only a new link was checked against the bookings of a port's removed links.

**Fix.** `RemovedLinkPorts` serves both checks. The leader treats such a port like the egress of an unconfirmed release: the request waits, and then gets `OVERLOADED`. That outcome exists in 0.4.0, so the fix needs no cluster version.

**Cost.** Two array reads per reserve with a match, on switches without removed links.

**Test.** `PortRoleTest.portOfARemovedLinkGetsNoServiceWhileAPathCrossesIt`.

| Other place | Result |
|---|---|
| An `egress_port`, and the far port of the link | Fixed by the same check |
| A gate has freed the paths, but their source still outputs on the port | Fixed: the port also waits for that gate |
| An edit | Refuted: it cannot change a match |
| A host that is plugged in without any reservation | Remains, as on the port of a present link. No rule can stop the output without stopping the path |
