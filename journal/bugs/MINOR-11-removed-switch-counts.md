# MINOR-11: removed switches count as reconciled

**Found.** A regression test of `local up` saw 3 of 2 switches reconciled.

**Cause.** The count included removed switches that were still connected.

**Fix.** It leaves them out.

**Tests.** `InstallationTest.removedSwitchDoesNotCountAsReconciled`.

**Cost.** None.
