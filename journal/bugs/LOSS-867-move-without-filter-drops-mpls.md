# LOSS-867: a move before the finalization stopped a rule's MPLS traffic

**Found by** an independent model tester of the data plane, on Open vSwitch. `priority=41000,in_port=10,actions=NORMAL` carried MPLS between two access ports, and carried none after `move-foreign-rules` had answered `OK`. Release 0.4.0 loses it too.

**Cause.** The move omitted the MPLS entry rule of each rule that qualifies for a label filter, also where the owner writes none.

**Fix.** It omits an entry rule only if the filter is listed or will be written. That excludes cluster version 4, and a switch above its declared limit. `status` reports the entry rule if it leads to a link.

**Test.** `LabelFilterTest.moveKeepsTheLabelsOfARuleWithoutAFilter` covers both. The script passes. `MovePlanTest` plans without filters.
