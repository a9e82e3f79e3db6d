# SECURITY-23: a default rule forwarded labels into other reservations

**Found by** an independent model tester, on Open vSwitch with `priority=0,actions=NORMAL`. All packets of an unconfirmed release, and all with a released binding label, reached another reservation's destination.

**Cause.** A deleted rule stopped traffic only through a table miss. The default rule forwarded the packets with their label, which the next switch read in another scope.

**Fix.** `MplsDropEntry` keeps a rule that drops MPLS above every foreign rule that forwards any Ethernet type. It stays below the foreign rules that name MPLS, and takes none of their priorities, so it overwrites none.

**Rejected.** A drop rule on every switch would close the window below, but takes an entry from tables that need none. Rules per link port do not stop a binding label, which matches on any port.

**Test.** `UnknownLabelTest` fails without the fix, and `DatapathContract.unknownLabelReachesOnlyAForeignRuleThatNamesMpls` checks real packets. Both reproductions deliver 0 of 20 packets.
`TableRepairTest.foreignRulesAreListedInShortReplies` now expects exactly that one command instead of none.

**Cost.** One table entry on such switches, which a reservation can lose to it ([OUTAGE-65](OUTAGE-65-drop-rule-takes-freed-entry.md)). Other writers' MPLS traffic needs a rule in table 0 that names MPLS, and is dropped until the owner has listed that rule.

## Rules above the drop rule, and rules that push labels

**Fix (cluster version 5).** A foreign rule of table 0 that outranks the drop rule, does not name MPLS and outputs to a link gets a *label filter*: a drop rule with its match and the type MPLS, one priority higher (`LabelFilters`).
That takes exactly the MPLS packets of the foreign rule, so it needs no knowledge of the rules below. `move-foreign-rules` gives such a rule no MPLS entry rule, which would open the leak again.
Raising the drop rule itself was rejected, since it would outrank the entry rules and then the reservations.

Nothing of netquorum's runs after the handoff table, and the neighbor cannot tell a pushed label from a reservation's. So `LabelLeaks` only reports: it follows the packets of each MPLS entry rule and of each rule that pushes a label through the foreign tables,
and `status` names a rule that can output them to a link. `NORMAL`, a flood, a register and a group count as a link. That includes the manual's own entry rule beside its `NORMAL`, which had been silent.

**Tests.** `UnknownLabelTest`, and `IsolationContract.foreignRuleAboveTheDropRuleSendsNoLabelOntoALink` with real packets. `entryRuleWorksAtOnceOnAFullTable` now outputs to a host instead of `NORMAL`, since it asserts an empty status.

**Cost.** Up to 16 entries that admission does not book, like the foreign rules themselves.

## What remains

- OpenFlow 1.3 does not announce a new foreign rule, so it is neither filtered nor reported until the next listing, about 5 s later.
- A rule gets no filter at 65535, which nothing outranks, or where the filter would compete with another rule: at or just below 40000, 40001, 45000, 50000, 50001 and 65535, or just below another foreign rule.
  Nor does one that matches metadata or registers, or reaches a link only through a further table or a group. `status` reports each as misplaced. Expected failure: `UnknownLabelTest.foreignRuleWithoutAFilterGetsUnknownLabels`.
- From 40000, only a rule up to 60998 that names an access port of Open vSwitch gets an MPLS filter, since any other filter could drop reserved packets ([OUTAGE-881](OUTAGE-881-stale-label-filter.md)).
- A rule that names MPLS or pushes a label is only reported. The report misses a push inside a group, and an output that an earlier table wrote to the action set.
- A full table refuses the drop rule, which then competes for free entries like the rule of a confirmed path.
