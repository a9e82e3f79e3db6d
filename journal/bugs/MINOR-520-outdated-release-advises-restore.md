# MINOR-520: a controller with an outdated release advised a restore

**Trigger.** After `finalize-upgrade`, a controller starts with an empty data directory and a release below the cluster version. Its peers refuse it.
Its `status` said so, but also that there was no leader, with the remedy "restore a backup". The cluster was healthy.

**Cause.** The diagnosis of an election sees only established connections, so the refusing peers looked dead.

**Fix.** Once a handshake has shown a cluster version above the release's range, `status` reports that instead of the quorum's problems.

**Test.** `RollingUpgradeTest.finalizedVersionBindsWipedAddedAndRestoredControllers`.
