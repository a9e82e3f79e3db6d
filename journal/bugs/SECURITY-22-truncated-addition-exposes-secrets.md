# SECURITY-22: members believed a controller whose addition was truncated

**Found by** an independent model tester of the operator's tools. A leader that had just been cut off began to add a controller. After the heal, one forged announcement
of that controller raised the vote floor of all members, and no leader was elected.

**Cause.** A joining member got the log, with its [secrets](SECURITY-9-removed-controllers.md), as soon as its entry was appended. The next leader truncated the entry, saw nobody leave, and appended no new secret.

**Fix.** A joining member is admitted, dialed and sent entries only once its entry is committed. Whoever has learned a secret is therefore in every later leader's log.

**Test.** `RemovedMemberScenarioTest.controllerWhoseAdditionWasTruncatedCannotForgeAMembership` failed before, also for the second addition of a removed controller. The tester's script passes.

**Cost.** An addition takes one commit and up to two heartbeats longer.

**A changed test.** The simulator's seed 182 then reached a joint configuration from three members to two, one of which had an empty disk. That needs `accept-disks` by design,
but `Liveness` ran it only if half of the committed members were damaged. It now also counts among the new members, if every undamaged member's log has them.
