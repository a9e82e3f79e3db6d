# LOSS-26: the upgrade from 0.1.0 changed acknowledged labels

**Found by** `LegacyReplayTest` (link labels), and an independent model tester of upgrades (both kinds). After 0.1.0 had removed and added a switch, an `INSTALLED` reservation
lost its path, replicas with different snapshots halted, and a `binding_label` changed from 524288 to 524289.

**Cause.** A regression of the fixes of SECURITY-7 and MINOR-9. Logs of 0.1.0 hold no labels, so their replay chooses them, and it shared that choice with admission.

**Fix.** The replay uses `LabelAllocator.findLegacyLabel` for both kinds. No release had the bug.

**Test.** `LegacyReplayTest.replicaAndAdmissionReachEachSnapshotOfTheRelease` for link labels. For binding labels, `LabelAllocatorTest.legacyLabelIgnoresPreviousScopes` covers only the allocator; the recording has no replaced switch.

**Wrong guess.** That the failing test showed only a new snapshot field. Ignoring that field revealed the different label.

**Cost.** None.
