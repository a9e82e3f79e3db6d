# WRONG-12: `INSTALLED` delivers nothing

**Found by** independent model testers of real switches and of the known issues, in four cases.

| Case | Cause | State |
|---|---|---|
| A transit rule is lost from a full table | Reservations that were never installed took its entry | Fixed: the rules of confirmed paths are written and retried first |
| Packets arrive over the path's first link | OpenFlow drops output to the port of arrival | Fixed on Open vSwitch by `load:0->in_port`. Standard actions have no equivalent; name that port in `in_port` |
| A spanning tree blocks a link | OpenFlow 1.3 does not show it | The guide's commands disable it. Detection needs link probes, and is a stated limit |
| A clone has the dpid and all hardware addresses of a switch | The fingerprints of `DuplicateDetector` are equal | Fixed if the switches report port durations: the value of the other connection must lie between two of the owner's. Connections are now compared after each reconnect within an epoch too |

A table that had become too small for its confirmed rules left them `INSTALLED`, since nothing undid a confirmation. The owner now reports each refused rule, and `RenewalProposer` logs
`RENEW_PATH` for a confirmed path: it keeps its links and labels under a new revision, so (`revision`, `state`) never goes backwards. A move would need a second entry in the full table, and `DOWN` would give up the bandwidth.

**Open.** Clones whose port durations are absent, or differ by less than a round trip, answer every read alike. A write could tell them apart, such as a marker rule or a new epoch for each connection. That was not tried.

**Test.** `TableRepairTest.confirmedRulesGetTheEntriesOfAFullTableFirst`, `DatapathContract.frameThatArrivesOverTheFirstLinkOfItsPathIsDelivered`.
`FullTableTest` and `DuplicateDpidTest.exactClone*` fail without their fixes; `PathRenewalTest` and `ReservationApiTest.reservationIsCommittedWhileAFullTableStopsItsRule` cover the log.
The clone's reproduction on Open vSwitch now shows the duplicate. `DuplicateDpidTest.cloneWithEqualPortDurationsIsNotDetected` asserts the open case.

**Cost.** The first owner after an upgrade overwrites the ingress rules without `in_port` in place. The log has a new operation. A renewal fails a write with the earlier `expected_revision`.
Each reconnect within an epoch costs up to nine requests per compared connection.
