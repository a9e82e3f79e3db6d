# MINOR-12: restarts fill the disk

**Found by** an independent model tester of the operator's tools.

**How it showed.** A controller that exited after each start grew its data directory by 89 MiB in 11 starts. On one full volume, later starts failed too.

**Cause.** Each start, and each truncation of the log, closes a preallocated segment of 8 MiB however little it holds. Segments are freed by snapshots, which follow the size of
the entries and not of the files. A start also wrote the manifest before it deleted the partial spare that had filled the volume.

**Fix.** `LogWriter` cuts every closed segment that is less than half full to its used size, once the manifest names its successor. A start deletes partial spares and snapshots before its first write.

**Tests.** The three cases of `DiskUsageTest` failed before the fix.

**Cost.** A segment that was cut is deleted instead of recycled. The format is unchanged.
