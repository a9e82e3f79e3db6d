# OUTAGE-18: a truncated snapshot blocks catch-up, and corruption fills the volume

**Found by** independent model testers of consensus and of the operator's tools.

## The leader's snapshot

**How it showed.** The running leader's snapshot file lost its last bytes. No empty member caught up, and the status blamed that member.

**Cause.** The leader sent a short and then an empty chunk. The receiver asked again without end, and never reached the checksum that triggers the repair.

**Fix.** A chunk of the wrong length, or a failed read, makes the leader write a new snapshot.

**Test.** `DiskScenarioTest.leaderReplacesItsTruncatedSnapshot`; `MutationTest` shows that it fails without the rule.

**Cost.** None.

## Corruption on a volume that is over half full

**How it showed.** Each start exited with "No space left on device", never named the corruption, and left another `corrupt-*` directory.

**Cause.** Recovery copied every file, spares included, and logged the damage only after that.

**Fix.** Recovery logs first. It saves only the manifest, the damaged files and those that it discards because of them, and as hard links, which need no space. `SegmentPool`
neither recycles nor cuts a file with a second link; that check had had no effect with copies.

**Test.** `DamagedDirectoryTest.quarantineNeedsNoSpaceAndHoldsOnlyTheUnusableFiles` failed before the fix.

**Cost.** The file system must have hard links. The saved files keep their space, so the repair needs room for what it fetches in their place. If there is none, the controller halts with
a full disk, and deleting `corrupt-*` now lets it continue.

**Rejected.** Deleting the saved files when space is short: they may hold the last copy of an entry, as in a cluster of one.
