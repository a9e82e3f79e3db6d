# MINOR-9: a returning switch pushes a reissued link label

**Found by** a review of the removal of switches, by reading.

**How it showed.** Only in a test. A removed switch that was unreachable keeps its ingress rules. After its return, a link whose labels had wrapped could issue one of their labels
before the owner had deleted the rule, and the old traffic followed the new path.

**Cause.** Removal frees the labels without a confirmation, and only the cursor kept them from being issued.

**Fix.** Removal records the first link labels of the switch's paths in `ExcludedLabels`, and the links that leave that switch skip them. They hold no bandwidth and block no request.
The next removal replaces them, if the switch has confirmed a rule since.

**Test.** `IdentifierReuseTest.returningSwitchSkipsTheLinkLabelOfItsStaleRuleAfterAWrap`.

**Cost.** 4 bytes per path that started at a removed switch, and one lookup per allocated label once any label is excluded.

The label fix caused [LOSS-26](LOSS-26-upgrade-changes-labels.md).
