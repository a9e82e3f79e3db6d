# LOSS-16: another writer's meter is deleted

**Found.** Independent model testers of switches and of known bugs saw a repair and a takeover delete foreign meters.

**Cause.** Any meter that one of our rules named counted as ours, and so did any unused one without a burst.

**Fix.** A meter is foreign if a foreign rule uses it, or if it is below the first id without an unaltered rule of ours. Meters without a
burst are deleted only if the first id is 1.

**Tests.** `InstallationTest.repairAndTakeoverKeepTheMetersOfAnotherWriter`. These tests were not seen to fail without the fix, and the
original reproductions were not rerun.

**Cost.** An unused meter of release 0.1.0 can remain after the first id is raised.

**Options and limits.** Meters have no cookie, so one with our settings that no foreign rule uses can still be taken for ours.
