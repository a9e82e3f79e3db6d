# OUTAGE-18: a truncated snapshot blocks catch-up, and corruption fills the volume

**Found by** independent model testers of consensus and of the operator's tools.

## The leader's snapshot

**How it showed.** The running leader's snapshot file lost its last bytes. No empty member caught up, and the status blamed that member.

**Cause.** The leader sent a short and then an empty chunk. The receiver asked again without end, and never reached the checksum that triggers the repair.

**Fix.** A chunk of the wrong length, or a failed read, makes the leader write a new snapshot.

**Test.** `DiskScenarioTest.leaderReplacesItsTruncatedSnapshot`; `MutationTest` shows that it fails without the rule.

**Cost.** None.
