# WRONG-757: one appended edge disables the check for swapped ports

**Found by** an independent model tester of the operator's tools.

**How it showed.** A NetworkX file was refused, and accepted with swapped ports once an edge had been appended.

**Cause.** One unsorted edge counted as proof that NetworkX had not written the file.

**Fix.** That needs half of the edges.

**Test.** `PartialFileTest.appendedEdgeDoesNotHideThatNetworkxMayHaveSwappedPorts`.

**Cost.** A mostly sorted file in the layout of NetworkX needs `--ports-as-written`.
