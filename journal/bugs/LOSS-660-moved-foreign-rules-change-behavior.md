# LOSS-660: `move-foreign-rules` succeeds, and the pipeline loses packets or adds a tag

**Found by** independent model testers of the data plane and of public switch configurations.

**How it showed.** After `OK`, a pipeline delivered 0 of 50 frames: through a later table that continued in the handoff table, through `output:TABLE`, and for the MPLS frames of a rule without an Ethernet type above the drop rule. A rule with OpenFlow 1.0's `mod_vlan_vid` sent two tags instead of one.

**Cause.** Rules that stayed in place were checked against three forbidden Nicira actions, and groups not at all. The copy trusted the OpenFlow 1.3 listing, which is inexact for rules of OpenFlow 1.0.

**Fix.** `TableReferences` gives the tables that a rule or group can reach, and treats every type that it does not list as reaching any. No foreign rule or group may reach table 0, a private table or the handoff table. Groups are listed if a rule uses one.
A rule that outranks the drop rule gets an MPLS entry rule, and one that an existing entry rule would expose to MPLS is refused.
On Open vSwitch, a moved rule may push or pop a VLAN tag only where its match or an earlier push decides whether the packet has one.
After the deletions the tables are listed again. If an original remains, as with a partial `vlan_tci` mask, the others return and the reply names it.

**Rejected.**

| Option | Why not |
|---|---|
| Tell rules of OpenFlow 1.0 by the flag `reset_counts`, or by the bridge's versions | A modification keeps the flags of the addition, and rules outlast a change of the versions |
| Detect an inexact match before any change | OpenFlow has no strict query, and a modification with a marker would change rules in a dry run |

**Tests.** `MovePlanTest` (three tests that name this bug), `ForeignRuleMoveTest.originalsReturnIfTheDeletionOfOneHasNoEffect`, `UserspaceDatapathTest.groupThatReturnsPacketsToTableZeroPreventsTheMove`.

**Cost.** One more listing per move. An OpenFlow 1.3 rule that pushes a tag without matching the VLAN is refused although its copy would be exact; its writer must move it.

**What remains.** An output to a register's value is accepted, since learning switches use it, although that value could be the port `TABLE`. Between the deletions and their return, the copy of an inexactly listed rule takes more packets than the original.
