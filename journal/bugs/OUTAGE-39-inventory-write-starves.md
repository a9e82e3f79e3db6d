# OUTAGE-39: frequent inventory changes starve a distant inventory write

**Found by** an independent model tester of the API.

**How it showed.** While one client changed the capacity of a link 17 times per second, the removal of another link at a controller 120 ms away got `OVERLOADED`.

**Cause.** An `InventoryChange` applied only to its `base_revision`, so any change within the origin's round trip was a conflict.

**Failed attempt, undone.** Commit 13461bb let a change apply to any later inventory with the same switches and ports, and relied on the inventory fences for its values.
That lost acknowledged writes ([LOSS-23](LOSS-23-inventory-write-restores-old-value.md)), and let two spellings of one region in. It also left additions and removals in conflict, since a change names elements by index.

**Fix.** A change still applies only to its base revision. After a conflict or a stale fence, the leader's `InventoryRetryQueue` defers the last chunks of other origins until that origin's next one is decided.
The deferred ones follow in their order, each with one awaited retry. A deferral is a delay that the network could also cause, and the token and fence are checked after it, so no safety rule depends on the queue.

**Regression, fixed.** At first each stale fence also started a wait of 2 s. An independent model tester of the fix showed that callers who retry at another controller made these add up to 20 s.
That wait is now 0.5 s, and a deferred change starts none. That made a livelock, which seed 37 of `ReservationSimulationTest` found: the deferred changes were decided just before
each retry of a caller with a period of 0.5 s, and superseded it. An origin that misses the short wait now gets 2 s once, so no fixed period collides every time.

**Several distant writers, fixed.** A model suspected by reading that they starve each other. In a scripted cluster with two distant clients and a near one, one write needed 107 fences:
a change that was deferred behind another origin never got a wait, and only one late origin was remembered. The leader now remembers each refused request by a hash of its body.
The second stale fence of a request always starts the long wait, and its retry ends that wait at any controller, so that callers who change controllers do not make waits add up. No write then needed more than four fences.
A request without a fence has no hash, since its origin repeats it once whether or not its caller will. It gets only the short wait, as does a caller that alters each retry.

**Test.** `InventoryContentionTest`. The tester's script passes.

**Cost.** Under contention, each inventory change takes a second attempt. An origin that does not retry, as after an abandoned write, delays the inventory changes of the others by 2 s.
