# CRASH-1: one restart halted the other controllers in turn

**Found by** an independent model tester of the view. Once the feeds exceeded 16 MiB, each relay that answered a restarted controller exited.

**Cause.** A full transfer of the feeds was one peer message, and sending an oversized message threw on a thread whose exceptions halt the process.

**Fix.** `FragmentChannel` sends every large message of the view as acknowledged fragments, so no size of the inventory exceeds the bound.

**Test.** `LargeFeedTest`.

**Cost.** Peer protocol 3. A large transfer takes further round trips.

**Rejected.** Splitting a delta at report boundaries: a prefix of the compacted feed is not a state that the owner ever had.
