# WRONG-12: `INSTALLED` delivers nothing

**Found by** independent model testers of real switches and of the known issues, in four cases.

| Case | Cause | State |
|---|---|---|
| A transit rule is lost from a full table | Reservations that were never installed took its entry | Fixed: the rules of confirmed paths are written and retried first |
| Packets arrive over the path's first link | OpenFlow drops output to the port of arrival | Fixed on Open vSwitch by `load:0->in_port`. Standard actions have no equivalent; name that port in `in_port` |
| A spanning tree blocks a link | OpenFlow 1.3 does not show it | The guide's commands disable it. Detection needs link probes, and is a stated limit |
| A clone has the dpid and all hardware addresses of a switch | The fingerprints of `DuplicateDetector` are equal | Fixed: the port duration of the other connection must lie between two of the owner's. Connections are now compared after each reconnect within an epoch too |

A table that had become too small for its confirmed rules left them `INSTALLED`, since nothing undid a confirmation. The owner now reports each refused rule, and `RenewalProposer` logs
`RENEW_PATH` for a confirmed path: it keeps its links and labels under a new revision, so (`revision`, `state`) never goes backwards. A move would need a second entry in the full table, and `DOWN` would give up the bandwidth.

Clones whose port durations are absent, or differ by less than a round trip, answer every read alike. So the owner now writes a new marker before each comparison, which the other connection must read.

| Marker | Result |
|---|---|
| A new epoch, or a MASTER request of the other connection | Not built. Each reconnect of a standby would stop the owner and list all tables |
| A rule or a meter | Not built. It fails in a full table, and the audits would have to exempt it |
| The actions of a group | Built first. Reading them lists all groups ([OUTAGE-59](OUTAGE-59-group-listing-closes-connections.md)) |
| **The bucket count of a group of type `all`** | Chosen. OpenFlow 1.3 requires that type. The group stays, so the evidence outlasts an owner change |

**Limit.** Switches that refuse that group are compared by reads only.

**Test.** `TableRepairTest.confirmedRulesGetTheEntriesOfAFullTableFirst`, `DatapathContract.frameThatArrivesOverTheFirstLinkOfItsPathIsDelivered`.
`FullTableTest` and `DuplicateDpidTest.exactClone*` fail without their fixes; `PathRenewalTest` and `ReservationApiTest.reservationIsCommittedWhileAFullTableStopsItsRule` cover the log.
`DuplicateDpidTest.cloneWithEqualPortDurationsLacksTheNewMarker` covers the marker. The clone's reproduction on Open vSwitch shows the duplicate, also behind a proxy that sets all port durations to 0.

**Cost.** The first owner after an upgrade overwrites the ingress rules without `in_port` in place. The log has a new operation. A renewal fails a write with the earlier `expected_revision`.
Each reconnect within an epoch costs up to 30 messages per compared connection, and a compared switch holds one group.
