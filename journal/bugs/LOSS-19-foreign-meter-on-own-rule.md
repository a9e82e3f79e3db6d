# LOSS-19: another writer's meter on one of our rules is changed and deleted

**Found by** an independent model tester of the operator's tools. An operator throttled a reservation with meter 5. A takeover raised its rate, and the release deleted it.

**Cause.** The fix of LOSS-16 took any plausible low meter on an otherwise unaltered rule for one from before a raise of the first id.

**Fix.** A restore stores the first meter id of its backup. A meter below the first id is ours only from that id, and only with a rate that its reservation has booked.

**Test.** `TableRepairTest.lowMeterThatAnotherWriterPutsIntoOurRuleIsKept`, `FirstMeterIdTest`.

**Cost.** A new snapshot field. If an earlier release or an earlier restore raised the id, the reservations move to new meters and their low meters stay, unused.
