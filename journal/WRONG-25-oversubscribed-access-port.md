# WRONG-25: oversubscribed access port

**Found by** an independent model tester of the operator's tools.

**How it shows.** Reservations that together exceed an access port's speed show no fault. `links` shows a failed link as free capacity.

**Cause,** as reported; no patch has confirmed it. `FaultFinder.checkAccessPort` compares the port's speed with one reservation's bandwidth only. `links` shows bookings without link states.

**Fix.** Not reached.

**Test.** `known-issues/run WRONG-25` is an expected failure. It covers one case.
