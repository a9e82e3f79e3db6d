# MINOR-22: recent retries never settle after a restart of all controllers (partly fixed)

The remainder was fixed later by the logged time; see request-memory.md.

**Found by** an independent model tester of request histories.

**How it showed.** In a cluster with over 524,288 earlier writes, all controllers restarted. Each then answered a retry with `retry_age_ms` 8400 with `OUTCOME_UNKNOWN`, although no write had followed the lost first attempt.

**Cause.** A process has no position from before its start, so it converts the age to sequence 0. It also took the minimum of that and the position in the Java client's fence, since the application may have supplied part of the age.

**Fix.** The fence says whether the age counts only the attempts of its own call. Its position is then used alone.

**What remains.** The tester's script sends only an age, and still fails. Nothing that survives a restart says how old the newest evicted outcome is, except the wall clocks of earlier leaders.
A wrong clock would let a write take effect twice, which is worse than an unknown outcome, so that was not tried.

**Test.** `CallFencesTest`. `RetryScenariosTest.recentRetryThatHasOnlyAnAge*` is the expected failure for the remainder, and asserts its `OUTCOME_UNKNOWN`.

**Cost.** One byte per fence.
