# OUTAGE-721: mass preemption restores 20 paths a second

**Found by** an independent model tester of the limits.

**How it showed.** 4,000 paths that each needed one victim on a link with 40,000 took minutes.

**Cause.** Choosing a victim read and sorted all reservations of the link, on the admission thread. The searches of the other winners expired meanwhile, which counted as a lack of victims.

**Fix.** An index of victims, and searches that wait their turn; see [mass preemption](../mass-preemption.md). The tester's case takes 4 to 5 s on three cores.

**Other places.** `simulate` and the prediction of a removal use the same selection. They also scanned each link of a winner for retiring paths, and now skip links without any.

**Tests.** `MassPreemptionTest`. **Cost.** On the leader, about 40 bytes per reservation and full link, for 10 s after a preemption.
