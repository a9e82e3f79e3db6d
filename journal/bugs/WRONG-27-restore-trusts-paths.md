# WRONG-27: a restore moves traffic onto a path without rules

**Found.** An independent model tester of the operator tools restored a backup whose transit switch had been replaced. The reservation read
`INSTALLED` and delivered nothing.

**Cause.** The confirmation in the backup counted as proof that the hops exist.

**Fix.** `RestoredSnapshots` marks every path unconfirmed.

**Tests.** `IdentifierReuseTest`. These tests were not seen to fail without the fix, and the original reproductions were not rerun.

**Cost.** Restored reservations are `COMMITTED` until confirmed.

**The same after `accept-disks`** is [WRONG-53](WRONG-53-accept-disks-trusts-paths.md).
