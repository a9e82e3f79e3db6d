# LOSS-941: one tenant's preemptions erase another tenant's history

**Found by** an independent model tester of the clients and tools. It is a remainder of LOSS-690.

**How it showed.** A tenant reserved and released one id on a link with 1,000 reservations of another tenant. After 104 writes, that tenant had none of the 1,002 events of its own writes.

**Cause.** The event of a preemption went to the victim's ring of writes.

**Other places.** The recovery of a victim (`RESTORATION_RETRY`, `PROTECTION`, `REOPTIMIZATION`) went to its ring of restorations, and displaced the events of failures in the same way. It is fixed too.

**Fix** (version 5). Preemptions and the recoveries from them have their own class, `EventClass.PREEMPTION`, with a ring per tenant. A recovery does not name what it recovers from, so `PreemptedSlots` has a bit per record whose latest disruption was a preemption. Snapshots store those bits. A snapshot of version 4 has neither them nor the class.

| Option | Verdict |
|---|---|
| Count preemptions as restorations | Rejected on paper: they would erase the victim's failures instead |
| Store them in the winner's ring | Rejected on paper: the decision names no winner, and every tenant's query would scan all rings |
| Recognize a recovery by the down reason `PREEMPTED` | Rejected on paper: it misses a victim that moves back, or gets a new standby path |

**Limit.** A victim's newer preemptions displace its older ones, whichever tenant caused them. `discarded_until` says so.

**Tests.** `EventHistoryTest.preemptionsAndRecoveriesDisplaceNoWritesOrFailuresAlsoAfterASnapshot` and `preemptionOfVersion4HasTheOldSnapshotFormatAndStaysListed`.

**Cost.** The class holds 1 MiB, or 16 bytes per record up to 8 MiB, which is less than preemptions could take from writes before. The state's limit counts it twice: by calculation, a heap of 256 MiB holds 7% fewer reservations, and one of 2 GiB 1% fewer. Each event reads one bit; that was not timed.
