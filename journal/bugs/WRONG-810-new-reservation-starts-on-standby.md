# WRONG-810: a new reservation is `INSTALLED` on another path than its reply names

**Found by** `check`, in a [run on separate machines](../where-the-time-goes.md#the-sixth-question) with 10% protected reservations. It was a regression of the fix of OUTAGE-770, and was never released.

**How it showed.** 32 traces violated "no valid rule removed": the ingress rule of a protected reservation was written 15 ms to 4 s after its revision had been reported as installed, without any failure. They fell in the preload and the partition, while switches changed owners.

**Cause.** That fix lets an ingress use the standby path while a hop of the primary path is overdue and its links are uncertain. It was meant for the time after a restore, but applied to every unconfirmed path, and so to every slow takeover.
The reply then named the primary path while the packets took the standby, and the ingress changed over later. Both paths were booked and confirmed when used, so I saw no way to lose a packet.

**Wrong guess.** Healthy links that were `SUSPECT` for a moment, which the logs of the same seconds do show.

**Fix.** The rule applies only to a primary path from before the last break in the history. Other paths wait for their hops, or are moved, as in 77f92c15. Letting `check` excuse such a rewrite would have hidden real ones.

**Test.** `OverduePrimaryTest` pauses a transit switch during the reserve, and fails without the fix.

**Cost.** Such a reserve waits for the slow switch again.
