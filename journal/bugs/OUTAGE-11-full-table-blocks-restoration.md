# OUTAGE-11: full table blocks restoration

**Found by** independent model testers of real switches and of admission.

**How it showed.** A destination whose table held exactly the rules of its failed paths never accepted their replacements.

**Cause.** A circular wait: the old rules are deleted once the ingress confirms the new path, which waits for the refused new rule.

**Fix.** `PathHealth.isDeadlocked` recognizes a record of which every path is broken, or unconfirmed at a refusing switch. While its ingress is blocked (see OUTAGE-35), `Restorer` marks it `DOWN`, unless
the leader finds the new path confirmed. It is retried once the confirmation has freed its rules. The same holds for a transit switch without a detour, and for a full meter table at the source.

**Tests.** `RestorationProgressTest.brokenPathIsDeletedFromAFullTableThatRefusesItsReplacement`, and `workingPathStaysAlthoughAFullTableRefusesItsReplacement` for the limit.

**After the upgrade from 0.1.0,** every change of an ingress rule first tried to convert its priority, which needs a free entry. Such a rule and its meter now change in place, at the old priority.
`OverlappingMatchesTest.legacyRuleInAFullTableIsResizedMovedAndDroppedInPlace` shows it.

**Cost.** Such a restoration takes several seconds, and other requests can take its bandwidth or its table entries meanwhile.
