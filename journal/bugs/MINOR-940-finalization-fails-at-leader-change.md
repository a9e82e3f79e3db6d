# MINOR-940: `finalize-upgrade` failed when the leader changed

**Found by** `ReleaseUpgradeTest`, once, in a full run beside other load: `OUTCOME_UNKNOWN: the leader changed`. The cause of that election was not examined.

**Cause.** The client repeats no operator's write after an unknown outcome. This one is idempotent, since the version never decreases.

**Fix.** The command repeats it for up to 15 s, with the loop that `drain` already had.

**Test.** `ClientCommandTest.idempotentWriteIsRepeatedAfterAnUnknownOutcome`. **Cost.** None.
