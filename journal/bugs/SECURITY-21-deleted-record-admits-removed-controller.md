# SECURITY-21: a member without its membership record believed a removed controller

**Found by** an independent model tester of the operator's tools. A member with a complete log rebooted without `membership.json`, and passed a removed controller's
forged vote floor on to the others. No leader was elected.

**Cause.** A reboot returns the commit index to the snapshot. The record was written again from that, without the [member secret](SECURITY-9-removed-controllers.md), and admitted the snapshot's members.

**Fix.** A missing record gets the newest secret of the log. A controller that left before the recorded secret is not admitted, since a leader appends it only after that commit.

**Rejected.** Taking the log's newest secret at every start. After an ordinary crash it may never commit, and the controller would then not believe members that were added since.
A record that is replaced by an older copy therefore remains a case of SECURITY-9.

**Test.** `RemovedMemberScenarioTest.departedControllerCannotForgeAMembershipAfterTheRecordWasDeleted` failed before, also for a failed addition. The tester's script passes.

**Cost.** If the record is deleted while the log ends with a secret that is then lost, the controller needs a member that it knows to catch up.
