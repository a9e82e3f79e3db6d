# TEST-1 and TEST-2: the consensus `Liveness`, and `PeerNetworkTest`

**Found by** an independent model reviewer of the tests.

**TEST-1.** `Liveness` had been changed to wait for a stable membership before it killed a minority, because a minority of the new members can be a majority of the old ones.
That left a permanent loss during a change untested. `LossDuringChangeScenarioTest` now crashes a minority of both memberships at a random step, in 200 seeds. Half of them have a member that missed the
whole change. It found no bug.

**TEST-2.** The test of the send queue's bound polled a real socket for an exact count, which one reconnection would break. `FrameWriterTest` replaces it. It holds the writes of an embedded
channel, asserts the same exact count, and also that the queue accepts messages again.

Neither change has a cost for the product.
