# WRONG-902: `"c1;c2"` was imported as one risk group

**Found by** an independent model tester of the operator's tools, as a lead.

**How it showed.** A link with `risk_groups: "c1;c2"` shared no group with a link in `c2`, so a standby path could run in its primary path's conduit.

**Cause.** A list in text is split at commas only.

**Fix.** Such text is ambiguous, so it is refused, and the message names the semicolon. A JSON list can still hold a name with one.

**Test.** A row of `InventoryAttributesTest.invalidGmlValueIsRefused`. **Cost.** A GML or GraphML file can no longer name such a group.

**A lead that is intended.** Of two keys for one value, such as `capacity_mbps` and `speed_gbps`, the first one counts: a line's speed and its reservable capacity differ.
