# MINOR-19: a renewal ends the priority of a lost rule

**Found by** an independent model tester of the fix of WRONG-12, in 2 of 2 runs on Open vSwitch. After a reconnect, a reservation that was never installed took the free entry.

**Cause.** A renewed path is unconfirmed, so its rules are not urgent. Only the order of retries favors them, and a reconciliation discards it.

**Open**, not reached. Urgent again, they could displace the rules of `INSTALLED` reservations, so a fix needs a third priority. The renewal stays, since the state was false without it.

**Test.** `FullTableTest.renewedPathLosesItsPriorityAtTheNextReconciliation` asserts the symptom.
