# MINOR-211: an edit preempts with a priority that its token lacks

**How it showed.** On a local cluster with `--tls`, an operator reserved 10 Mbit/s at priority 0 and 60 at priority 3 on a link of 100. An application token without a grant
got `PERMISSION_DENIED` for `PATCH {"priority": 1}` of the first. Its `PATCH {"bandwidth_mbps": 100}` succeeded, and the second became `PREEMPTED`.

**Cause.** `ReservationGrpcService.checkPriority` sees only the request. Admission uses the stored priority, and does not know the grant.

**Why it stayed open.** Reservations had no owner, so the same token could release the victim outright, and gained no new power. A check at the origin would race with a change of
the priority; the grant has to travel in the proposal, or reservations need owners.

**Fix.** The proposal carries the token's `highest_priority`. The first idea was only to skip the preemption. But a reservation that has grown into free bandwidth preempts for all of it
at its next restoration, and cannot be preempted itself. So admission refuses any growth or new constraint of a reservation whose priority the token lacks, and the remaining edits preempt nothing.
