# WRONG-3: a slow watcher got old link states with a fresh label

**Found by** an independent model tester of the clients: states of 30 s ago were labelled 150 ms.

**Cause.** Messages waited in the connection's buffers while the consumer ran, and kept the age that the controller had given them.

**Fix.** The Java client reads a topology watch without pause. `TopologyChangeBuffer` keeps the last state of each link, adds its own time to the ages, and withholds a message beyond the bound until the next renews it.

**Test.** `TopologyChangeBufferTest`.

**Cost.** A slow consumer misses intermediate states. The client holds up to one entry per link.
