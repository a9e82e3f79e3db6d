# CRASH-2: restoration exhausts every heap

**Found.** Independent model testers of admission and of resource limits failed one link of a ring. Paths grew from 1 to 99 hops, and
controllers exited, again after each restart.

**Cause.** Only reserves were checked against the limit, and by record count.

**Fix.** The leader asks `MemoryBudget` before every new record, path, inventory addition and upload chunk. A `DOWN` record keeps the charge
of its last path, and paths that are no longer have their own share. From 90% of the limit, detours move to shorter paths. For logs that are
already too large, `TableRotation` loads whole rule tables in turn; surplus rules in listings and hop queries are bounded. The leader also
validates paths and inventory changes from peers.

**Tests.** `StateGrowthTest` and `InvalidProposalTest` fail with the checks disabled. `TableRotationTest` covers the rotation. In one run,
40f6dde with 256 MiB and 25,904 reservations lost two controllers; the fixed build opened its directories, confirmed releases, and had no
problem in `status` 28 s after the repair. Its view was partly stale twice in the first 30 s. The default heap and 30,000 switches were not
tried.

**Cost.** Near the limit, a longer path is refused or leaves its reservation `DOWN`. Rotation delays changes by seconds. Snapshots gain
`last_hop_count`, and proposals carry the heap size.

**Options and limits.** Marking the longest paths `DOWN` was rejected: one member restarted with a small heap would stop working traffic. A
single table that exceeds the heap is still loaded. A `DOWN` record from an older snapshot has no charge for its last path.
