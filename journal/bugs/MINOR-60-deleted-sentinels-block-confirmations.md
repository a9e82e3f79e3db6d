# MINOR-60: deleted sentinels block confirmations

**Found in** the [fault trials of the revalidation](../revalidation-fault-trials.md), which have the figures.

**Symptom.** While another writer deleted the sentinels about once a second, writes stayed unconfirmed, and `status` listed no problem.

**Cause.** A sentinel is usable only after 1 s, and the pool counts as available meanwhile.

**Partial fix.** `status` reports a switch that has lost a sentinel younger than 2 s, for at least 5 s. It uses the condition `FOREIGN_RULE`, since release 0.4.0 refuses a report with an unknown one.

**Still open.** The writes stay unconfirmed. The shortest timeout of OpenFlow is 1 s, so no sentinel gives evidence sooner. A timer would let another writer's deletions turn a delay into a false `INSTALLED`.

**Test.** `RevalidationEvidenceTest.repeatedDeletionOfTheSentinelsIsReportedAndBlocksConfirmations`.
