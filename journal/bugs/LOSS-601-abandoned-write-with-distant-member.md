# LOSS-601: an abandoned write undoes a later one if any member is distant

**Found by** an independent model tester that checked recorded requests against the promises. In 25 of 30 trials, a release or resize without a fence undid a write that began 150 ms later, after its caller had left.

**Cause.** A superseded write got a newer fence unless its cancellation had arrived, up to 50 ms plus two round trips to the farthest member. The same outage that delayed the write also delayed the cancellation.

**Fix.** A newer fence is used only after [a round trip to the caller](../caller-probes.md), which starts once that fence is known.

**Other places.** Every write without a fence passes through `FencedCall`, so removals, loads, tokens and membership changes are fixed too.

**What remains.** A caller that leaves its connection and stream open cannot be told from one that waits, and neither can one behind a proxy that does not pass on its close. For those, the earlier time limit still applies.

**Tests.** `PausedWriteTest.lostCancellationDoesNotRenewTheFence`, and `CallerProbeTest` on real sockets. The simulator's checker no longer allows 50 ms for a cancellation to arrive.

**Cost.** One round trip to the caller for each renewal, and at most four renewals. Writes with a fence, and those that are not superseded, pay nothing.

**Still open.** An independent model tester of this fix closed an HTTPS connection gracefully, and the abandoned write undid a later one in 14 of 40 trials. The `close_notify`, or the FIN of a half-close, is lost and awaits its retransmission, while the open socket acknowledges the probe.
That acknowledgement has a sequence number beyond the hole, which `TCP_INFO` does not show. `known-issues/run LOSS-601` shows it with a half-close.

A [second attempt](../caller-probes.md#second-attempt-the-lost-half-close) found a fix that needs `CAP_NET_ADMIN`, and showed that without it every fix refuses callers that wait. It also found [LOSS-815](LOSS-815-unread-close-notify.md).
