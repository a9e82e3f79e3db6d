# SECURITY-619: revocations are lost, and a revoked controller returns

**Found by** an independent model tester of the operator's tools. Eight parallel `switch-certificate revoke` commands exited with 0, and three of the keys still connected.
And `add-controller` with the `config.json` of a revoked host succeeded, although every member had `revoked.json`.

**Cause.** Each command read, extended and replaced its list without a lock. Only the CLI checked for a revoked controller, beside the file that it was given, and members read their list only at their start.

**Fix.** `DirectoryLock` serializes the commands that change the directory of `init`. Controllers reread `revoked.json` every 5 s, with the revoked switches, and never forget an entry while they run. The leader refuses to add a revoked controller.

**Other places.** `revoke-controller` had the same race. So had `init --add`: two of them took one id, and one beside a revocation could miss it. Both now take the lock. `switch-certificate issue` changes no shared file.

**Rejected.** Revocations in the log would need no copying, but the list exists for hosts that have no log, or an old one.

**Tests.** `ClusterInitializerTest.concurrentRevocationsAndAdditionsAreAllKept`, `RemovedMemberScenarioTest.controllerThatIsRevokedWhileTheMembersRunIsNotAddedAgain`.

**Cost.** One small file is read every 5 s. The directory of `init` gets the empty file `.lock`.
