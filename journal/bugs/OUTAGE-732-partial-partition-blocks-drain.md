# OUTAGE-732: one cut pair of followers keeps a third of the paths on a drained link

**Found by** an independent model tester of the core.

**Cause.** Each controller computed its share of the slots from its own failure detector. The detectors disagreed, so some slots were in no share, and only broken paths were taken over.

| Option | Result |
|---|---|
| Take over planned moves that make no progress | Works for drains, but nobody knows that a return is due without its search |
| A fixed share per member, and rendezvous hashing for the dead | Misses a member that is alive but not ready |
| The owner of the source moves its paths | A drain whose paths share a source gets one controller's part of the rate |
| **Equal shares among the controllers that own a switch** | Chosen. Ownership is replicated, and already leaves dead, degraded and unready controllers |

**Fix.** Drains, exclusions and returns use that `OwnerShare`. Restoration keeps the failure detector, which is faster. A missing standby path is also searched by the controller of its `OwnerShare`.

**Test.** `PendingMoveTest.drainEndsInAPartialPartition`.

**Cost.** A pass over the owners after they change, and up to twice the searches for missing standby paths. From cluster version 5, controllers without a switch make no planned moves.
Below that version, each controller also takes the share that 0.4.0 gives it, for up to twice the searches of planned moves (OUTAGE-778). The fix holds once every owner is upgraded.
