# SECURITY-6: a restore repeats labels

**Found.** Independent model testers of the operator tools and of switches saw a new reservation get the binding label and traffic of a lost
one.

**Cause.** Label cursors went back to those of the backup.

**First fix, incomplete.** A restore and accepted disks advance every cursor by 65,536 to 196,607, varied by the time. A lost label still
returned after most of a cycle, or if a switch had issued more than 65,536 since the backup. It returned at once at a switch that had been added after the backup, as a later tester of the operator tools showed.

**Fix.** After a restore or accepted disks, a switch issues no binding label until its owner has logged those of its rules that no record
claims. The owner deletes nothing before that. `ExcludedLabels` excludes them permanently, also under a new `dpid` and in later backups.
Switches and links that are added later start at the skipped distance.

**Tests.** `IdentifierReuseTest.reserveWaitsForTheLostLabelsOfItsSourceAndSkipsThem` and `LostLabelListingTest`.

**Cost.** One proposal per switch, and 100 ms more until its first reconciliation; reserves from it retry meanwhile. 4 bytes per lost label. A new log operation.

**What cannot be fixed.** A label can be missing from both the backup and the switch: the switch restarted, or a first restore deleted the rule
and the same backup is restored again. The new cluster then sees the same backup and the same tables whichever of the 524,288 labels was lost, so every
label that it issues is the lost one in some history. The random skip keeps that unlikely, and `IdentifierReuseTest` has it as an expected failure. Likewise, a backup's reservation keeps its label
even if the lost history released it and, a cycle later, gave the label to another sender. Changing it would break the sender that the backup promises to keep.

## Second review, with features allowed

An independent model reviewer checked the argument again. It holds for any scheme in which the lost history may issue every label, so a fix must restrict that history, widen the label, or ask somebody. The list of triggers lacked one:
a reservation that was acknowledged as `COMMITTED` and never installed leaves no rule either. The case moved to the assumptions, and the expected failure now asserts the repetition. No code changed.

| Idea | Result |
|---|---|
| One of four label ranges per restore | Exact for the first restore of a backup. A second one picks the same range, where the random skip has a quarter of the room. The fourth returns to the first range, existing clusters have used all of them, and a released label returns four times sooner |
| A window of labels that each backup grants | Exact for the first restore, but reserves fail when backups stop, and restoring an older backup needs the later windows |
| Never issue the skipped labels again | Ends the return after a cycle if the switch issued under 65,536 since the backup. But a switch that completes a cycle while a sender persists probably exceeds that, and each restore costs an eighth of the labels for good |
| Keep a drop rule per lost label, as a witness for a second restore | Ends one of three triggers while the switch runs, and takes a table entry per lost reservation for good |
| Refuse reserves without `match` until the operator confirms that the senders have stopped | The confirmation is the assumption itself, and the main job stops after every recovery until it comes |
| A second label in the sender's stack, with the time of the restore | Sound if the clocks order the restores, since no two histories share it. It changes what every sender pushes and the ingress rule, and needs tests with real packets. Not built |

A sender that continues after a *release* meets the same reuse after a cycle. A binding label is an address and not a credential: its rule matches any port. A reservation with `match` has neither problem.

## Third review

The bug is listed as a known issue again, since an assumption is no fix. [One function](../history-breaks.md) now skips the labels after every break, also after a return to old directories and at each start of a restored state.
That leaves the cases above: the rule is gone, and either the switch issued over 65,536 labels in the lost history, or two recoveries from one state chose nearby distances, or a cycle has passed.
A distance that grows with the time since the backup was considered. It separates two recoveries only while the switch issues fewer labels than the distance grows, and it wraps, so it is no more sound than the random one.

## Fourth attempt (partly fixed)

`LostLabelRanges` keeps two kinds of ranges of 65,536 binding labels out of all later cycles: those after a switch's cursor at each of the last three breaks, and those after the newest lost label that it lists, by cookie.
A switch issues them only if it has no other label, so no reserve is refused.

| Trigger, for a label without a rule | Result |
|---|---|
| A cycle has passed | Ended, within the ranges |
| It was never installed, and the switch had issued over 65,536 since the backup | Ended, if it is within 65,536 of the newest label that the switch lists |
| The same after an earlier restore of that backup | Ended likewise |
| The switch has lost its rules, and had issued over 65,536 labels, or labels after an earlier restore of that backup | Open. The new cluster has no evidence of them |

**Tests.** `IdentifierReuseTest.lostLabelWithoutARuleDoesNotReturnAfterACycle` and `labelsAfterTheNewestListedOneAreSkipped`.

**Cost.** After one break a released label returns up to a quarter sooner, and after three twice as soon. Up to 9 bytes per switch in snapshots. Version 5.

| Idea for the rest | Why it was not built |
|---|---|
| Send packets with unknown labels to the controller, and exclude those labels | It is the only evidence left, but misses a sender that pauses, and the first reserves come before it. Any host could exhaust the labels, and each switch would need a meter for good |
| A distance that grows with the age of the backup, up to the same maximum | With a backup of one day, two restores ten minutes apart would differ by about 230 labels. That makes a collision certain where it is now unlikely |
