# WRONG-603: the retry of an edit reports a live reservation as released

**Found by** two independent model testers, of the API and of recorded requests. An edit excluded a switch and lost its reply. After the removal of that switch, the retry got `NOT_FOUND`.

**Cause.** An applied request whose names were no longer valid was taken as proof of a release. That holds only for the ends of a reserve.

**Fix.** Such an edit is proposed like any retry, so the leader repeats its outcome, and the reply shows the reservation or its release.

**Other places.** A vanished risk group or region, and an excluded region that an end has joined, take the same branch. The retry of a reserve checks its exclusions only if the reservation is gone.

**Test.** `EditReplyTest`. **Cost.** None for other writes.
