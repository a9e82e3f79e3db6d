# OUTAGE-62: repeated reserves at a slow switch blocked unrelated reserves (rest of OUTAGE-40)

**Found by** an independent model tester of the clients.

**How it showed.** One sequential client repeated the PUTs of 50 reservations that waited for a switch with 5 commands/s. Unrelated reserves took up to 2.3 s, and 2 got `OVERLOADED`.

**Cause.** The window bounds the switches' work, but every write that waited for a pending reservation held a slot, even if it added no work. The switch's queue stayed too short for `COMMAND_BACKLOG`.
A retry with the same `request_id` and a resize to the same bandwidth did the same. At a switch with a condition, repetitions filled `BlockedReserves`, which never refuses them, and so locked out other clients.

**Fix.** Only the write whose decision created a revision counts for its installation, in the window or against a switch (`Write.trackInstallation`). Every other write of a pending reservation leaves the window at its decision. Replies are unchanged.

**Rejected by reasoning.** One slot per reservation would pass to a repetition whenever its holder times out, so a client that reconciles many refused rules would hold that switch's limit forever.

**Test.** The six cases of `WriteQueueTest.repetitionsOfAPendingReserve*` fail without the fix. In the original script, all 48 unrelated reserves took at most 0.5 s in 2 of 2 runs.
They took at most 0.6 s in one run each with resizes to the same bandwidth, resizes to new bandwidths, and alternating reserves and releases.

**Cost.** The window no longer bounds the repetitions that wait for `INSTALLED`; the limits on calls and the timeout do.

**Not tested.** Each resize that moves a reservation adds rules, and holds its own slot. `MAX_PATHS` bounds those to 16 per reservation.
