# OUTAGE-920: a controller that skipped an assignment got no more switches

**Found by** an independent model tester of the promises, by reading. It was not shown on real processes.

**How it shows.** A lagging controller is given switches, loses exactly those again, and then catches up by a snapshot. Rebalancing and drains of slow owners skip it from then on, without a timeout.

**Cause.** The leader waits until a controller reports the takeover of the last entry that gave it a switch, and kept that index after the switch had left. The snapshot shows no trace of that entry.

**Fix.** `OwnerIndex` takes the index from the switches that the controller still has, all of which it eventually sees. A new leader always did so.
Reporting the index of every owner change instead would make all controllers send a report per change, and would not help one of release 0.4.0.

**Test.** `AssignmentPlannerTest.controllerThatSkipsAnAssignmentThroughASnapshotStillGetsSwitches`.

**Cost.** One pass over a controller's switches when one particular switch of its last batch leaves; not timed.
