# SECURITY-23: a default rule forwarded labels into other reservations

**Found by** an independent model tester, on Open vSwitch with `priority=0,actions=NORMAL`. All packets of an unconfirmed release, and all with a released binding label, reached another reservation's destination.

**Cause.** A deleted rule stopped traffic only through a table miss. The default rule forwarded the packets with their label, which the next switch read in another scope.

**Fix.** `MplsDropEntry` keeps a rule that drops MPLS above every foreign rule that forwards any Ethernet type. It stays below the foreign rules that name MPLS, and takes none of their priorities, so it overwrites none.

**Rejected.** A drop rule on every switch would close the window below, but takes an entry from tables that need none. Rules per link port do not stop a binding label, which matches on any port.

**Test.** `UnknownLabelTest` fails without the fix, and `DatapathContract.unknownLabelReachesOnlyAForeignRuleThatNamesMpls` checks real packets. Both reproductions deliver 0 of 20 packets.
`TableRepairTest.foreignRulesAreListedInShortReplies` now expects exactly that one command instead of none.

**Cost.** One table entry on such switches, which a reservation can lose to it ([OUTAGE-65](OUTAGE-65-drop-rule-takes-freed-entry.md)). Other writers' MPLS traffic needs a rule in table 0 that names MPLS, and is dropped until the owner has listed that rule.

**What remains.** OpenFlow 1.3 does not announce a new foreign rule, so it is uncovered until the next listing. A full table refuses the drop rule, which then competes for free entries like the rule of a confirmed path.
A foreign rule that names MPLS is trusted, and a rule without an Ethernet type that is not below all of those is only reported. `UnknownLabelTest` asserts both reports.

`UnknownLabelTest.foreignRuleAboveTheDropRuleGetsUnknownLabels` is the expected failure for a foreign rule that outranks the drop rule. No priority is left above 65535, and netquorum deletes no foreign rule unasked.
