# SECURITY-13: a switch that the backup lacks repeats its labels

**Found by** an independent model tester of the operator tools.

**How it showed.** A switch was added after the backup, and loaded again after the restore. Its first new reservation got the binding label and traffic of a lost one.

**Cause.** A restore advanced only the cursors that the backup held.

**Fix.** Later switches and links start at the skipped distance, and such a switch issues no label until its lost ones are logged ([SECURITY-6](SECURITY-6-restore-repeats-labels.md), with the cost).

**Test.** `IdentifierReuseTest.switchAndLinkThatTheBackupLacksSkipLabelsToo`.
