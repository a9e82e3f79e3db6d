# SECURITY-616: one packet made a bridge along a link drop all Ethernet services

**Found by** an independent model tester of the data plane.

**How it showed.** A reserved IPv4 packet with the source `02:4e:51:00:00:02` crossed a learning bridge. The link's Ethernet services delivered nothing for minutes, and stayed `INSTALLED`. With the address to which probes return, the link became `SUSPECT`.

**Cause.** IPv4 packets keep their MAC addresses on a link. The bridge learned the address on the sender's side, and then filtered the frames to it.

**Fix (cluster version 5).** A bridge never learns a multicast address. The outer destination is now `03:4e:51:00:00:02`, and probes return to an address that starts with `07`. Both were unknown unicast before, so a bridge floods them as it did.
Ingress rules are overwritten in place, and no egress reads the address. An old return rule answers a multicast reply once, to a unicast address, so mixed switches form no loop.

**Rejected.** A drop rule per address: the return address depends on the neighbor's dpid, and is a plausible host address.

**Other places.** Open vSwitch sends BFD to the unicast address `00:23:20:00:00:01`, which OpenFlow cannot change. A static rule drops frames with that source, except in Ethernet services, which hide it.

**Test.** `OwnAddressTest`, and the BFD address in `IsolationContract.handoffTableGetsNoFrameThatALinkWouldTakeForItsOwn`.

**Cost.** One entry. The cached flows of IPv4 ingress and per-hop rules now depend on the source address, so there is one per sending device.

**What remains.** Across a learning bridge, a customer can still use the destination address of another customer's *IPv4* reservation as its source. Those addresses must arrive unchanged, so only an encapsulation could hide them, which is what an Ethernet service is.

**A later review** found a design without encapsulation, and did not build it. The ingress moves the multicast bit of the destination into the label's traffic class and sets it, and the egress moves it back, so no bridge filters the frame. It needs no further rule.
But both ends must be Open vSwitch, the shared egress rules must change before any ingress does, and a bridge would flood all reserved traffic.
