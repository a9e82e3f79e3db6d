# MINOR-28: a full disk at the start gave exit status 1

**Found by** an independent model tester of the operator's tools. The manual says 70.

**Cause.** A failure of the storage's recovery reached the CLI's handler, and not that of the state thread.

**Fix.** `Controller` passes it to the latter. A data directory that cannot be created or locked still gives 1.

**Test.** `LauncherTest.failedWriteAtTheStartHaltsTheController`.

**Cost.** The log has a stack trace after the message.

`DiskFaultTest.controllerWithAFullDiskStopsAndRejoinsLater` had required the wrong status of its second start, and now requires 70.
