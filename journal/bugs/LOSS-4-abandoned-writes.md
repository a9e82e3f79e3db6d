# LOSS-4: abandoned writes undo later ones

This is also the full account of LOSS-3, 5, 6 and 7. It replaces the design in abandoned-writes.md.

**Found by** independent model testers. After a long pause, 5,710 of 10,000 abandoned resizes undid acknowledged ones.

**Cause.** A write took its fence when it was parsed, and advanced it on retries. Both can follow its abandonment. Pause
thresholds covered only the delays that had been tried.

**Fix.** A fence is a position that was applied while the caller still waited, and no handler advances it.

- The Java client sends a fence that it received before its future completed, and renews it on `STALE_FENCE`.
- Other callers get the position at the last time at which their socket was known to be empty (`ArrivalTracker`).
- That fence can precede a write that was answered before the request was sent. The server therefore repeats a refused request that is not
  cancelled, with positions up to a fixed time after its arrival (`FenceRenewal`): 50 ms plus two shortest round trips to the farthest member.
  No delay moves that limit. A controller that lagged asks the leader what it had applied by then.
- Superseded writes of one id take turns in the order of their rejections, so a distant one is not starved.

**What remains.** Without a fence from the caller, a request that is delayed before it reaches the host has the same bytes and arrival time as
a new one, so no server can refuse one and accept the other. The same holds for a caller that gives up within the limit above, if its cancellation does not arrive.

**Rejected by reasoning, not built.** Never renewing the arrival fence refuses sequential writes through different controllers. Pings
prove nothing behind a proxy. Wall-clock timestamps compare the clocks of controllers.

**Tests.** `AbandonedWriteTest`, `WriteScenariosTest` and `WriteQueueTest` cover writes with an old fence, and the controller simulator runs
the renewal. The reproduction of LOSS-7 with a 350 ms pause gave 0 of 8 overwritten. Those of LOSS-3 to 6 pass too. One of LOSS-4 fills its links exactly,
and met `NO_CAPACITY` in its set-up; it passed with 10% more capacity. `WriteGuardTest` covers the client's cancellation, and fails if the call ignores its caller's future.
`PausedWriteTest` and `ArrivalTrackerTest` cover the fence of a caller that sends none.

**Cost,** not measured. A unary write of the Java client takes one more round trip, and a stale fence one more commit. A superseded write that is not
repeated delays its id for up to 500 ms. A caller without a fence gets `OVERLOADED` if its write was delayed past the limit and its id was written meanwhile.
Each API thread with connections wakes every 10 ms. There is one new peer topic.
