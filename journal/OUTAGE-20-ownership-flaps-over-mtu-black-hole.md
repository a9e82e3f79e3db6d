# OUTAGE-20: ownership flaps over mtu black hole

**Found by** an independent model tester of earlier bug reports.

**How it shows.** An MTU black hole between a switch and one controller changes its owner endlessly.

**Cause,** as reported; no patch has confirmed it. Small packets keep the connection alive, and `AssignmentPlanner.rebalanceOwners` returns the switch without backoff to the owner that lost it.

**Fix.** Not reached.

**Test.** `known-issues/run OUTAGE-20` is an expected failure. It covers one case.
