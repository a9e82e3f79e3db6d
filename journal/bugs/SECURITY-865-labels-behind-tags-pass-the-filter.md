# SECURITY-865: three tags carried labels past a label filter

**Found by** an independent model tester of the data plane, on Open vSwitch with `priority=41000,in_port=11,actions=NORMAL`. 50 of 50 frames with three priority tags before their labels reached another customer.
After `move-foreign-rules` they still did, with an empty `status`.

**Cause.** Such a frame has a VLAN type, not MPLS. The host filters drop it, but the rule outranked them, and the move gave it an entry rule that did too.

**Fix (cluster version 5).** On Open vSwitch, a rule from priority 34900 that outputs to a link also gets a filter for each of the two VLAN types. Its move narrows the entry rule to IPv4, which keeps BFD as it was.
`LabelLeaks` follows the other entry rules that admit these types, so `status` reports one that leads to a link.

**Cost.** Up to three unbooked entries per filtered rule instead of one. Such a rule no longer forwards frames with more tags than `vlan-limit`.

**Tests.** `LabelFilterTest.labelsBehindTagsReachNoRuleAboveTheHostFiltersOrItsCopy` and `entryRuleThatPassesLabelsBehindTagsToALinkIsReported`. The script passes before and after the move, once its set-up expects three filters instead of one.
