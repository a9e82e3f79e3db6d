# WRONG-38: the owner watch sends a lower epoch

**Found by** an independent model tester of the operator tools.

**How it showed.** A switch was replaced by a spare and later put back. Until its next assignment, the watch sent its former owner and epoch.

**Cause.** The fix of SECURITY-7 made only reads consider the replaced switches of an id.

**Fix.** Reads and watches both use `OwnerTable.findOwnerOfId`.

**Test.** `OwnerFeedTest`.

**Cost.** Watchers get the full state when a replacement is added, as they already did at the removal.
