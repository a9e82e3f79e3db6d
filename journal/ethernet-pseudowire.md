# The rules of an Ethernet service

## Problem

A path carried IPv4 only, so ping needed two orders and static ARP. A service must carry any frame under one to three labels, on both datapaths of
Open vSwitch, and must never alter a frame silently. A first prototype (`encap(mpls),encap(ethernet)`, with the VLAN tags moved to the outer header)
passed frames with at most one tag. It stripped a tag from double-tagged frames in userspace, and Linux lost them without a count. A customer's MPLS frame
passed under one label and vanished under two, so its fate would have changed with the form of its path.

## Options

Each was run on three bridges of Open vSwitch 3.1 with 20 kinds of frames, sent three times in each direction, under one and three labels, with `vlan-limit` 1 and 2.

| Option | Result |
|---|---|
| Tags stay in the inner frame | Userspace: every tagged frame intact except for DEI, even with three tags, but a link MTU of 1530. Linux keeps the first tag beside the packet, so it would appear in the outer header anyway, and the two datapaths would differ on the wire. Not run on Linux with this egress |
| Tags move outward, and the egress pushes the first one back on top | Userspace: two 802.1Q tags survive with `vlan-limit=1` only. An 802.1ad tag becomes 802.1Q: the decapsulation recirculates, and OpenFlow can neither match nor save a TPID |
| Restore the tags before that recirculation, with `pop_mpls:0x6558` | `ovs-ofctl` refuses the rule. My reading: `pop_mpls` needs an Ethernet packet, and follows `decap()` here |
| **The first tag moves outward; a table drops what would not survive** | Both datapaths agree: 13 kinds intact; 3 kinds with several tags and 2 with MPLS dropped and counted; DEI and the TPID of a single 802.1ad tag changed |

Double-tagged frames mostly have an 802.1ad tag, which no option keeps on Linux, and no rule can tell them from the others. So all are dropped.

The check costs no second rule per service. `set_field:0x1000->vlan_tci,pop_vlan` removes the first tag whether or not there is one, and `resubmit` then shows
the rest to two static rules, whose `exit` ends the ingress rule too. With `vlan-limit=1` the second tag is invisible to them; such frames were still lost and not altered, but
the rules of the ingress did not count them. The deployment guide sets 2.

## The ingress translates the VLAN

The design had the service label select the VLAN action. The ingress knows both VLANs, and the tag travels in the outer header, so it rewrites the id there. That keeps the
priority bits, which a pop and a push would lose, and all services of a port share one service rule.

## Offloads

TCP through the kernel datapath (Linux 6.1 in QEMU, 2 s each, three labels, untagged):

| Offloads of the hosts | Of the links | Mbit/s |
|---|---|---|
| on | on (veth never segments) | 1,390 |
| on | off, as on a wire | 9 |
| off | off | 246 |

One label and a VLAN gave the same picture. My explanation, from memory of the source and not traced: MPLS segmentation requires the bytes between the first label and the IP header to be a multiple of 4,
and an inner Ethernet header has 14. Only retransmissions, which are single segments, get through. A second encapsulation would align them, for 14 more bytes on every link; I did not try it.
An access port must therefore deliver single frames: GRO is off on the switch, and a virtual host has no transmit offload.

## The counter that stayed at 1

Through the real API, the rule that drops a second tag counted 1 of 12 frames, while its cached flow counted the other 11. The prototypes had set `vlan-limit=2` before the daemon started, and the guide sets it afterwards.
With that order alone the prototype counted 1 of 10 as well. My explanation: the daemon probes the datapath's tag limit once, and later attributes a flow's statistics by a key with one tag. The guide now asks for a restart.

## As built at commit 9f978fd3

### Ethernet frames

An Ethernet service carries frames of any type with at most one VLAN tag. On a link, the frame follows an outer Ethernet header, its tag and the labels.
The ingress translates the VLAN id and keeps the priority. The tag leaves as 802.1Q, with DEI cleared ([MINOR-6](../docs/known-issues.md)).

**MPLS frames, and frames that have a second tag after the translation, are dropped.** The ingress switch counts them:

```sh
ovs-ofctl -O OpenFlow13 dump-flows br0 table=94    # priority 3: MPLS; priority 2: a second tag
```

A service between two ports of one switch has no labels, and drops those frames only in a direction that adds a tag.
