# OUTAGE-720: after a repair, priority 7 fills the link before priority 0 (open)

**Found by** an independent model tester of the limits.

**How it showed.** Three of four reservations of priority 0 stayed `DOWN`, beside 8,000 of priority 7.

**Cause**, by reading. `Restorer` queues every retry with one priority, and the limit of 1,024 victims keeps preemption from correcting the order.

**No fix was attempted yet.** It belongs with the one scheduler of all background work.

**Expected failure.** `known-issues/run OUTAGE-720`. A version in the simulator, with 1,500 reservations, did not show it.
