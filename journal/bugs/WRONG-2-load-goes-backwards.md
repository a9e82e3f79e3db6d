# WRONG-2: load went backwards within a session

**Found by** an independent model tester of the view, in a partial partition and on switches without role-status messages.

**Cause.** An owner that does not learn of its successor keeps polling, and the samples of the two have no order.

**Fix.** `SwitchClaims` records which owners report a switch. `SessionGate` lets a session change to another owner's samples only after the age bound, so they are newer than all that it has read.

**Test.** `LoadViewTest`.

**Cost.** A session's first read of load after an unreleased takeover waits for up to the age bound.
