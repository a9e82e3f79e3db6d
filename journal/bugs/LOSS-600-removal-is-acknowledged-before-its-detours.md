# LOSS-600: a removal is acknowledged before its detours commit

**Found by** an independent model tester of the limits. A removal answered "40,000 moved, 0 DOWN". The leader was then killed, another reserve took the detour, and 1,000 of them stayed `DOWN`.

**Cause.** The change and each move were separate decisions, a block ended every 128 KiB, and the origin answered at the first block.

**Fix.** A change and its moves share one block (`DecisionLog.runAtomically`). If they are too many, the moves come first, in batches; see [large removals](../large-removals.md).
Independently of both, the origin answers only once it has applied the last move (`MoveTracker`), and otherwise with `OUTCOME_UNKNOWN`. That covers a leader of 0.4.0, and cluster version 4.

**Other places.** Switch removals and loads that raise a delay use the same code, and are fixed with it.

**What remains.** More than 1.5 MiB of moves still follow their change in several blocks, at version 4 or if only the load itself makes the detours valid. A change of leader can then lose some, and the reply says so.

**Tests.** `LargeRemovalTest`.

**Cost.** A block can have 1.5 MiB instead of 128 KiB.
