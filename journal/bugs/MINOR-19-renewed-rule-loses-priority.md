# MINOR-19: a renewal ends the priority of a lost rule

**Found by** an independent model tester of the fix of WRONG-12, in 2 of 2 runs on Open vSwitch. After a reconnect, a reservation that was never installed took the free entry.

**Cause.** A renewed path is unconfirmed, so its rules are not urgent. Only the order of retries favors them, and a reconciliation discards it.

**Fix.** After a listing, the missing rules of reservations that have lost their confirmation become urgent, but only once the switch has answered those of confirmed paths, which they could otherwise displace.
Such an ingress must still wait for its hops, so a drop rule holds its entry.

**Test.** `FullTableTest.renewedPathGetsAFreeEntryAfterConfirmedPathsAndBeforeNewOnes` fails without the fix at an ingress, a transit and an egress switch.

**Cost.** Up to two more round trips in such a reconciliation. The record does not tell a renewal from a restoration after `DOWN`, so both get this priority.
