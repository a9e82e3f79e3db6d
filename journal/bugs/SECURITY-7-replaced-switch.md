# SECURITY-7: a replaced switch repeats epochs and labels

**Found.** Independent model testers of the operator tools and of switches loaded a removed id with another dpid, and got epoch 1 and the
first binding label again.

**Cause.** Both were kept per switch index, and a new dpid gets a new index.

**Fix.** The first assignment jumps 2^20 above the epochs of the replaced indexes, and reads show their owner until then. The leader chooses
labels beyond their cursors.

**Tests.** `ReplacedSwitchTest` and `IdentifierReuseTest`. These tests were not seen to fail without the fix, and the original reproductions
were not rerun.

**Cost.** Ownership commands gain `epoch_floors`.

**Options and limits.** Moving the cursor when the change is applied would stop old logs from replaying. Cursors are compared by their
maximum, which is inexact after a wrap.
