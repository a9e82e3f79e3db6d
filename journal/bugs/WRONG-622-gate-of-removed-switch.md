# WRONG-622: the gate of a removed switch dropped a later reservation's packets

**Found by** an independent model tester of the data plane, with real packets.

**Symptom.** After a dead switch was removed, its neighbor's port became an access port. A labeled reservation was `INSTALLED`, and delivered nothing from that port.

**Cause.** Only the source, or a later link on the port, could end a gate, and its rule drops every label.

**Fix.** Once the port has no link, no path and no per-hop rule, the owner replaces the gate rule by one that drops label stacks only. A single label then matches a binding rule, an entry rule, or the drop rule.
The gate stays in the log, so its rule returns with the link. Opening it instead would have forgotten that the source may still send.

**Cost.** One rule change per such port.

**Test.** `PortRoleTest.portOfARemovedSwitchPassesBindingLabelsButNotItsReleasedTraffic`. `PortGateTest` is unchanged.

**Other places.** The gate of a removed link between present switches, and the entry rules of other writers, are fixed likewise. Their packets with several labels are [still dropped](../port-roles.md).
