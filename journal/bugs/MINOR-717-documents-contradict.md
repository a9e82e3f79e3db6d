# MINOR-717: the documents contradict each other or the product

**Found by** a model that listed the promises of 0.4.0.

| Contradiction | Resolution |
|---|---|
| `OVERLOADED` has no effect, but followed a preemption | The product changed (WRONG-672): such a request gets `OUTCOME_UNKNOWN` |
| Capacities and MTUs differed between pages | One function gives the overhead ([packet-sizes](../packet-sizes.md)) |
| `status` names missing controllers, but no token is accepted before a majority | The refusal names them, and the manual says so |
| Only a confirmation frees a booking, or also a removed link | A removed link frees it through a gate, whose confirmation is logged |
| Working paths move for three causes, always make before break | The list is complete, and names what takes a path `DOWN` |
| Ethernet services carry all frames | MPLS and double-tagged frames are excepted on every page |
| Clocks need no synchronization, but restores depend on them | The guide names restores |
| A missing rule reads `COMMITTED`, although states never go backwards | That is a new revision, as `reservation.proto` now says |
| Only verified links get paths, or any if there is no other | Only the damping is skipped |
| 24 of 48 targets survive "any minority" | One survives whenever a majority does |
| The contents of a backup, the rollback's steps, and one-way reservations | Each page now agrees with the product |
| LOSS-9 is cited as a known issue, but not listed | It is listed again |

**What remains.** `OVERLOADED` is promised after 2 s in the queue, and was measured after 10 s on a saturated machine. That is a bug of the product (OUTAGE-22). The count of static rules on the performance page is that of the measured release.

**Test.** None; `ManualTest` checks only links and commands.
