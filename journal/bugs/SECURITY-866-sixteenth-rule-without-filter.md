# SECURITY-866: only 15 of 16 rules got a label filter

**Found by** an independent model tester of the data plane, on Open vSwitch. The sixteenth rule sent 50 of 50 labeled frames into another customer's reservation.

**Cause.** The short listing from which the static rules are derived held one rule twice: as a candidate for a filter, and as the example of a rule that takes IPv4.

**Fix.** The example has no instructions, so it is never a candidate. Removing duplicates would still have given a filter to an example whose next priority another rule uses.

**Test.** `LabelFilterTest.sixteenRulesGetTheirFilters`. The script passes.
