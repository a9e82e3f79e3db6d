# LOSS-730: a batch whose fsync failed is trusted after the restart

**Found by** an independent model tester of the core.

**How it showed.** The ext4 volumes of three controllers shared a thin pool, which was full for one write. All exited with 70, and restarted once there was space. 50 further reservations were `INSTALLED`.
After a power loss every log was `CORRUPT`, and after `accept-disks` none of the 50 existed.

**Cause.** After a failed writeback, Linux keeps the pages in its cache and marks them clean. Recovery read the batch from there, and its fsync wrote nothing. The log on disk had a hole, and everything after a hole is discarded.

**Fix.** Recovery writes the last batch of the last segment again before it syncs. No earlier batch can be affected, since a batch starts only when the previous one is durable.
It writes the bytes that it has verified, since reading them again could return the disk's after an eviction. Equal bytes cannot tear.

**Elsewhere.** The manifest and the other small files are renamed only after a successful fsync, and the manifest names a snapshot only after one. A spare segment is overwritten before it is read.

**Tests.** `FailedSyncTest`. The tester's script, which needs loop devices, passes with the fix.

**Cost.** One write of at most about 2 MiB per start.
