# WRONG-753: a load without ports exchanges the values of parallel links

**Found by** an independent model tester of the operator's tools.

**How it showed.** The file listed two parallel links in the other order and changed one. The link of 100 Mbit/s got 20,000.

**Cause.** Unless all edges matched by value, they were paired by order.

**Fix.** The load is refused if an edge has the values of another changed link than the one at its index.

**Test.** `PartialFileTest.parallelLinksInAnotherOrderNeedPortsForAChange`.

**Rejected.** Keeping the pairs that match by value: raising 100 to 200 and 200 to 300, in order, would then give 300 to the link of 100.

**What remains.** A file that both reorders and changes all of them is paired by order. **Cost.** None.
