# SECURITY-6: a restore repeats labels (partly fixed)

**Found.** Independent model testers of the operator tools and of switches saw a new reservation get the binding label and traffic of a lost
one.

**Cause.** Label cursors went back to those of the backup.

**Fix.** A restore and accepted disks advance every cursor by 65,536 to 196,607, varied by the time.

**Tests.** `IdentifierReuseTest`. These tests were not seen to fail without the fix, and the original reproductions were not rerun.

**Cost.** Cursors wrap sooner, and a wrapped one keeps a set of its labels.

**Options and limits.** A lost label can still return after most of a cycle, if more than 65,536 were issued in one scope after the backup,
or by chance after repeated restores. Logging the unclaimed labels that owners list would close most of that; it was not attempted.
