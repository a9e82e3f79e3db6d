# SECURITY-615: `NORMAL` carried a host's labels and BFD packets onto links

**Found by** an independent model tester of the data plane, with the guide's `table=100,actions=NORMAL`.

**How it showed.** A label stack behind three priority tags left on another customer's port. A router's own BFD packet, once a second, took a link down.

**Cause.** Open vSwitch parses two tags, so the frame missed the MPLS drop rule; `NORMAL` removed two tags, and the neighbor read the labels. A link's BFD session takes every packet to UDP port 3784 before any table sees it, so only the sending switch can stop one.

**Fix (cluster version 5).** Three static *host filters* at priority 34900 drop the Ethernet types 0x8100 and 0x88a8, which a frame has only if a tag stays unparsed, and UDP port 3784. They rank below all reservations, which still carry such packets, and above the default priority of other writers.
An entry rule from 34901 to 34999 exempts a port. Only Open vSwitch gets them, since both causes are its own.

**Rejected.** Dropping only frames whose first tag is a priority tag: `NORMAL` also removes an inner one, and the tag of an access VLAN. Keeping all handed-off packets off the links: other writers use them. Setting `bfd_remote_dst_mac` in the guide: a host can send that address, and existing switches lack it.

**Other places.** The type `0x88b5` behind unparsed tags meets the same filters. Type 0x8848 matches no rule of a link. MPLS in LLC/SNAP is parsed as MPLS, and dropped.

**Upgrade.** Version 4 writes none of the new static rules, so its owners and those of 0.4.0 agree. Admission books them at once. A switch that then books more than `max_rules` gets none of them, and `status` names it.

**Test.** `IsolationContract.handoffTableGetsNoFrameThatALinkWouldTakeForItsOwn` on both datapaths, and `HostIsolationTest`.

**Cost.** Three entries. Without an entry rule, other writers lose BFD packets and frames with three tags, or with two under `vlan-limit=1`. The cached flows of handed-off IPv4 packets now depend on the protocol and on a prefix of the UDP port.

## First fragments

**Found by** an independent model tester of this fix: the same BFD packet with the IPv4 flag MF still took the link down.

**Cause.** In the default fragment mode `normal`, the tables of Open vSwitch see the UDP port of every fragment as 0. The neighbor's BFD session sees the real one.

**Fix (cluster version 5).** After each listing, the owner reads the mode, and replaces `normal` with `nx-match`. The mode `drop` stays.

**Rejected.** A filter for all UDP fragments, or for those with the TTL 255 that BFD requires: it drops other writers' packets, and needs another entry.

**Test.** `FragmentModeTest`, and a fragment in the test of `IsolationContract`.

**Cost.** The mode belongs to the whole bridge, so other writers' rules also see the ports of first fragments. If another writer restores `normal`, that lasts until the next listing.
