# OUTAGE-5: two disconnected owners install no path

**Found by** an independent model tester of earlier bug reports.

**How it showed.** Two followers reached the leader but not each other. Paths between their switches stayed `COMMITTED`, also after a link failure.

**Cause.** `HopExchange` sent hop confirmations and queries only directly.

**Fix.** The leader relays the batches for a peer that the failure detector suspects. An owner that does not reach the leader loses its switches, so one relay suffices.

**Test.** `DisconnectedOwnersTest`.

**Cost.** One more hop for such a pair, and two new fields in `HopBatch`.
