# WRONG-711: the client and the controllers of 0.3.0 and 0.4.0 misread each other

**Found by** independent model testers of the API and of the lifecycle.

## A new client at controllers of 0.3.0 (fixed)

**How it showed.** `reserve --protection standby` succeeded without a standby path. `list --unprotected` and `links --down` listed everything.

**Cause.** Two lists named the fields that 0.3.0 ignores, and both were incomplete.

**Fix.** `FencedTransmission.needsVersionCheck` is the only list, and was compared with the difference of the two schemas. It gained a reserve's protection, priority and description, a resize's protection, a token's priority and the two filters.
The fields that remain are harmless there: `allow_overlap`, long polls and pages of loads. The `id_prefix` of a watch is documented as ignored.
A listing checks the version within its attempt, so it now has one timeout, and cancelling it works.

**Cost.** A guarded write used to take two unary calls, which would now have hit every protected reserve. Instead, a stream reads its controller's version once, and carries them all. Each page of a filtered listing takes a further round trip.

**Test.** `WriteGuardTest`.

## The client of 0.3.0 at new controllers (open)

**How it shows.** It repeats a write with `MATCH_CONFLICT` or `QUOTA_EXCEEDED` until its timeout, and reports `OUTCOME_UNKNOWN`. The write has no effect.

**Cause.** It maps an unknown name in the trailer to that reason.

**Why it stays.** A controller would have to send that client an older reason. But the clients of 0.3.0 and 0.4.0 send the same headers, fences and library version, so programs of 0.4.0 would lose the two reasons.
Taking an old `retry_age_ms` as the sign of 0.3.0 would give them a wrong reason after a failover. The changelog now lists the break.
The current client reports a later release's reason as the definite `UNRECOGNIZED`, so this cannot recur with it.

**Tests.** `OldClientTest` (an expected failure), and `ClientFailoverTest.refusalWithAReasonOfALaterReleaseIsNotRepeated`.
