# WRONG-671: an edit or resize preempted the wrong victim, or an unneeded one

**Found by** an independent model tester of admission and restoration.

**Symptom.** One edit of priority and bandwidth took priority 2 down although priority 6 sufficed. A protected resize took down a bystander on a link that it never used.

**Cause.** The search counted the winner's own booking twice: as shared, and as preemptible at its old priority. The pair search took the shortest partner after preemption, not the current standby path.

**Fix.** A link offers its capacity less what *others* keep. At each priority the search tries the current paths first. If both paths of a pair have victims, it looks for a partner with lower ones, or none. See [one planner](../preemption.md#one-planner-041).

**Tests.** In `PreemptionPlanningTest`: `editOfPriorityAndBandwidthTakesTheLowestVictim`, `protectedResizeKeepsItsStandbyPathAndSparesABystander`, `newPairTakesAFreePartnerInsteadOfASecondVictim`, `stuckVictimDoesNotMakeAHigherOneOnItsLinkTheChoice`.

**Cost.** A resize has one more search per priority, within its own links. The search for a better partner visits at most 32,768 switches, and is skipped beyond that.

| Other place | Result |
|---|---|
| A new protected reservation | Took two victims where one sufficed; fixed |
| A low victim that cannot confirm | The selection then took a higher one on the same link; fixed |
| The winner's own retiring booking | Counted twice too; fixed by the same formula |
