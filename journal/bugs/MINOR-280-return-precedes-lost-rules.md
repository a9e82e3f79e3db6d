# MINOR-280: an ingress can return to a restarted switch before that has its rules

Fixed. Found by reasoning, and then reproduced on three controllers, also as OUTAGE-330: 30 reservations lost their packets for about 1 s at 50 rule changes/s.

**Trigger.** A transit switch of a protected path restarts while there is no leader, so the ingress moves to the standby path and nothing promotes it.

**Cause.** Once a leader exists, the owner fences the switch and writes its static rules first. Its links are up as soon as their probes return, and the ingress returns to the primary path, whose confirmation is logged.
The switch may still be writing the rules of its paths. Packets are dropped until it has: about 1 s per 2,000 rules on a slow switch. None is misdelivered.

**Options.** The return could wait for new hop confirmations, which costs one query per rule and return. A switch could also report its links as unverified until it is reconciled, which would delay every new path through it.

**Fix.** The first option, in `ReturnGuard`. The owner keeps the list of rules of each protected primary path, so that the query needs no state thread.
An exchange of the two roles through the log skips the query, since neither path has failed.
