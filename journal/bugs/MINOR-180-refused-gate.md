# MINOR-180: a refused gate after a restart

Found by reading, and not reproduced. A gate is a static rule, so after a listing it is written before any rule of a path. If the switch refuses it, the later phases still proceed.
A full table refuses those too, and a freed entry goes to the gate first, so the switch must refuse the gate for another reason. Packets that a dead ingress still sends could then match a shared rule, on bandwidth that the log has freed.

## Fix

`PortGateTest.restartedNeighborThatRefuses*` reproduced it: `BookedForwarding` saw the dead ingress's packets delivered over the shared rules of another source.

**Invariant.** A port's segment entry is desired only while its gate is open or on the switch. Per-hop rules need nothing: those of freed paths are deleted, and no path is admitted on a gated link.

| Option (compared by reasoning) | Verdict |
|---|---|
| No segment entry for as long as the gate is closed | One more deletion and addition per gate, and the opening would have to wait for the addition |
| Only delay the addition of the entry | Misses a gate that is lost and then refused while the entry stays |
| Desire the entry only beside the gate | Chosen. An accepted gate arrives within the entry's grace period, so a normal closing sends no further command |
