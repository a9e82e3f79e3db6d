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
