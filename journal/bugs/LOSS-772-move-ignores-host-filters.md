# LOSS-772: `move-foreign-rules` ignores the host filters, and moves `clone`

**Found by** an independent model tester of the fixes of LOSS-660 and SECURITY-615. No release had these regressions.

**How it showed.** A moved rule of priority 36000 lost its BFD packets to a host filter. A moved drop rule took the packets of a port whose entry rule had skipped it. A moved `clone(mod_vlan_vid)` added a second tag.
And a move that met an inexactly listed match answered "no rule was moved", but left copies.

**Cause.** The two fixes were made side by side, and the plan knew only the MPLS drop rule and its entry rules. The new list of known actions accepted `clone` for moved rules too, while the check of VLAN actions saw only the top level.

**Fix.** A rule that outranks a host filter gets an entry rule, like one that forwards MPLS. A rule that an entry rule of either kind outranks is refused, as is a moved `clone`. The reverted move answers `OUTCOME_UNKNOWN`, and says which copies remain.
Deleting those was rejected: the MPLS drop rule has risen by then, so MPLS originals work only through their copies.

**Tests.** `MovePlanTest` (two tests that name this bug), `ForeignRuleMoveTest.originalsReturnIfTheDeletionOfOneHasNoEffect`.

**Failed attempt.** The first fix refused every rule above a host filter. Those are the rules that `status` asks the operator to move, and `DatapathContract.foreignRuleLosesAtTheDefaultPriorityAndIsReportedAtAHigherOne` failed.

**Cost.** On Open vSwitch, such a rule must be moved by its writer if it names no access port. A rule above priority 40002 stops forwarding frames whose source is the BFD address: that filter outranks the reservations, so no entry rule can skip it.
