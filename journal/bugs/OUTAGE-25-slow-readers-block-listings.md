# OUTAGE-25: slow readers blocked listings, or never completed

**Found by** an independent model tester of the clients.

| How it showed | Cause | State |
|---|---|---|
| Two hosts that read at 150 KiB/s made all other listings fail | `LargeReplyLimiter` evicted only readers that had stopped | Fixed: an address that holds nothing takes memory from the one with the most slow replies. `ClientLimitsTest.slowReadersOfTwoHostsLeaveMemoryForAThirdHost` |
| `list` never completed at 2 Mbit/s | An attempt ended after 6 s while its reply arrived, and probes behind the reply timed out | Fixed: received bytes count as progress. `ClientProgressTest.replyThatKeepsArrivingIsNotRequestedAgain` |
| A watch that was read every 7 s was ended as unread | The controller sees progress only when half of the client's window of 1 MiB is consumed | Fixed in the Java client: `WindowUpdateTuner` reports each 64th of the window. `ClientProgressTest.controllerSeesTheProgressOfASlowWatchConsumer` |

**Rejected.** Evicting by age alone: more slow readers than fit would evict each other, and none would finish. So each address keeps its oldest reply. Clients behind one proxy share an address, and do not evict each other.

For the watch, a window of 64 KiB would limit it to 1 MB/s at a round trip of 60 ms, which is less than the rate of changes. To the controller, another gRPC client that
withholds its window updates is identical to one that does not read, so such a client must use a smaller window.

**Cost.** A slow reader with several connections can lose all but one of them. A large read has one more timer. The Java client sends up to 32 times as many window updates.
