# WRONG-643: an Ethernet service lost priority-tagged and multicast MPLS frames

**Found by** an independent model tester of the public documents, with real packets.

**Symptom.** A service from a whole port to a VLAN dropped every frame with VLAN id 0. Frames of type `0x8848` were neither delivered nor counted.

**Cause.** The service pushed its tag onto the priority tag, and the frame table drops a second tag. That table knew only type `0x8847`, so the other frames entered the link without a bottom-of-stack bit.

**Fix.** Such a service now writes its VLAN id into the tag, which keeps the priority, or adds a tag. Before that, the frame passes the frame table with a flag in the metadata, which exempts only a priority tag from the drop.
Without the flag, the exemption would also pass an inner priority tag of every other service. Type `0x8848` is dropped and counted like `0x8847`.

**Cost.** Two more static rules on Open vSwitch, and one more lookup per cached flow of such a service. An owner of release 0.4.0 writes its own form again.

**Tests.** `RuleFormTest`, and `vlanIsTranslatedAddedAndRemoved` on both datapaths.

**Other places.** Refuted: a service between whole ports keeps a priority tag, and a VLAN's selector does not match one.
