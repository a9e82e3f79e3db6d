# WRONG-12: `INSTALLED` delivers nothing

**Found by** independent model testers of real switches and of the known issues, in four cases.

| Case | Cause | State |
|---|---|---|
| A transit rule is lost from a full table | Reservations that were never installed took its entry | Fixed: the rules of confirmed paths are written and retried first |
| Packets arrive over the path's first link | OpenFlow drops output to the port of arrival | Fixed on Open vSwitch by `load:0->in_port`. Standard actions have no equivalent; name that port in `in_port` |
| A spanning tree blocks a link | OpenFlow 1.3 does not show it | The guide's commands disable it. Detection needs link probes, and is a stated limit |
| A clone has the dpid and all hardware addresses of a switch | The fingerprints of `DuplicateDetector` are equal | **Open**, not reached. A marker rule, or the order of port durations read through both connections, could tell them apart |

A table that has become too small for its confirmed rules still leaves some of them `INSTALLED`, with the fault `RULES_REFUSED`.

**Test.** `TableRepairTest.confirmedRulesGetTheEntriesOfAFullTableFirst`, `DatapathContract.frameThatArrivesOverTheFirstLinkOfItsPathIsDelivered`.
`known-issues/run WRONG-12` is an expected failure for the clone.

**Cost.** The first owner after an upgrade overwrites the ingress rules without `in_port` in place.
