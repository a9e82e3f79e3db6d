# OUTAGE-540: degradations keep the switches moving at the national size

**Seen** in one run on 48 separate machines that lost up to 3.9 of their 6 cores ([the fourth table](../where-the-time-goes.md)). One to five controllers were degraded per phase, and most returned after 10 to 40 s.
In 40 s at 10,000 writes/s, 28,000 switches got a new owner, a takeover took up to 18 s, and the installed p99 was 4.0 s. No answer was wrong.

**Cause, inferred.** Each degradation and each return moves about 2,000 switches, whose takeover loads hosts that are themselves short of CPU. The log does not say whether the round trips or the [late feed](../slow-hosts.md) degraded a controller.

At the reference size, a partition failed as many requests without the late-feed signal (the fifth table). That was not tried at the national size.

**Open.** Candidates are to log the signal, to lengthen the time until a return with each repeated degradation, and to degrade nobody while a takeover is in progress.
