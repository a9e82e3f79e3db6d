# CRASH-3: a dry run hangs

**Found.** Independent model testers of admission and of histories saw `topology load --dry-run` hang on a used cluster, and block later
changes.

**Cause.** The reply waited for the inventory revision as if it were a log index.

**Fix.** `InventoryChanges.previewChange` keeps the log index of its base. No overload equates the two any more.

**Tests.** `RemovalScenariosTest.dryRunAnswersWhenTheInventoryRevisionExceedsTheLogIndex` fails without the fix.

**Cost.** None.
