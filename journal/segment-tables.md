# The tables of shared segments

## Problem

Shared rules match no port, so a host could send a stack and use any segment without a booking. Static rules are booked on every switch, and the reference network has 240,000 link ports.

## Options for the entry

These were reasoned about, not measured.

| Option | Static rules | Why not |
|---|---|---|
| Shared rules match their link | 0 | Segments no longer merge into trees |
| One rule drops stacks from access ports | per access port | The inventory need not list those ports |
| One rule per link serves probes and stacks | 0 more | It would write the probe's stamp into the source address of reserved frames, or need registers, which standard OpenFlow lacks |
| **One more rule per link port** | 1 per link, and 1 for packets that end no segment | |

## A label under a binding label

A binding rule used to match any stack depth, so a host could send `[binding, X]`. On a per-hop path that becomes `[link label, X]` on a link,
which looks like a segment with the service label X. The first design gave link labels and segment labels one range, so this would have reached any customer's port.
Segment labels therefore start at 2^19, above the link labels.

I took that for enough, and avoided `bos=1` because it changes the key of every stored rule. The simulator showed the converse: segment labels and binding labels now share a range, and a stack that arrives
on a port without a segment entry, such as a removed link that is still cabled, entered the reservation whose binding label equalled its top label.
Binding rules now match `bos=1`, at a priority of their own, so the conversion that exists for the IPv4 rules of 0.1.0 replaces the old ones: add, then delete.
The disjoint ranges still protect a full table, where an old rule stays.

## No TTL

The prototype decremented the TTL at each swap. A path has no limit on its length, and a large ring has paths of more than 255 hops. Rules never change, so no loop forms
among them, and per-hop rules never had a TTL either. Segments leave it alone.

## Five tables

Admission runs on replicated state, which does not know a switch's table count. Instead of a second path form for small switches, every switch needs table 0, the pop, label and frame tables, and a handoff table.
For the same reason the three rules of Ethernet services are booked everywhere, although only Open vSwitch gets them.

## Upgrade under traffic

Three controllers of release 0.3.0 on a line of five userspace bridges, with the link MTU of its guide (1520), carried four streams of full-size packets: untagged, one tag, two 802.1Q tags, and 802.1ad with 802.1Q.
All controllers were stopped and the new ones started. Within 20 s the 16 per-hop rules had become 10 shared ones, and each stream had delivered all of its 11,174 frames unchanged. That was one run, before binding rules got `bos=1`, and it had no binding label.

## Swapped parallel cables

A test with real packets expected two swapped parallel cables to deliver nothing. Shared rules match any link port of their switch, so the packets now reach their own host over the other cable, until a probe reports the swap.
Matching the link would end the merging of segments. The test keeps the old expectation for per-hop paths, and adds cables that lead to the wrong switch for both forms.

## As built at commit 9f978fd3

### Rules

The cookie of netquorum's rules is `0x4e51` in the upper 16 bits and the lower 48 bits of the revision that created
the reservation, or 0 for the *static rules* that every switch has. No path is confirmed before its switches drop [unknown labels](owned-tables.md#unknown-labels). Segments and Ethernet services also wait for their own static rules. A sentinel has an arbitrary number there. Rules are in table 0 unless stated:

| Rule | Priority | Match | Actions |
|---|---|---|---|
| Ingress of an Ethernet service | 61000, 61001 | port; port and VLAN | meter, translate the VLAN, encapsulate, push labels, queue 1, output |
| Ingress with an IPv4 `match` | 35000 to 39355 | IPv4, and the port, VLAN and prefixes of `match` | meter, push labels, queue 1, output |
| Ingress without `match` | 40001 | the binding label as the only one, any port | meter, replace it by the labels, queue 1, output |
| Drop | That of the ingress rule | That of the ingress rule | none |
| Shared: swap, in the label table | 2 | segment label, not the last | swap label, queue 1, output |
| Shared: end of a segment, in the pop table | 2 | segment label, not the last | pop, go to the label table |
| Shared: service, in the label table | 2 | service label, the last | pop to IPv4 or decapsulate, output to `egress_port` or LOCAL |
| Per hop: transit, egress | 40000 | port, link label | those of a swap, or of a service |
| Gate | 65535 | port of a link, MPLS | none |
| Static: segment entry, one per link, and after its removal until no path crosses it | 50000 | port, several labels | go to the pop table |
| Static: in the pop table | 0 | several labels | go to the label table |
| Static: [unknown labels](owned-tables.md#unknown-labels) | 39900 | MPLS | none |
| Static: [probes](link-probes.md#how-it-works), one per link | 60001 | port, type `0x88b5` | copy to the controller, set the source address, go to the pop table |
| Static: probes of other ports | 60000 | type `0x88b5` | set the source address, go to the pop table |
| Static: probe return, in the pop table | 60000 | type `0x88b5`, multicast | set the destination address, queue 1, output to the port of arrival |
| Static: handoff | 0 | `metadata=0/0x4e51`, which is every packet from a port | go to the handoff table |
| Static: [Ethernet](ethernet-pseudowire.md#ethernet-frames), in the frame table of Open vSwitch | 3; 2; 1 | MPLS; a second tag; a decapsulated frame | drop; drop; restore the tag, output |
| [Sentinel](revalidation-evidence.md#flow-caches), in the pop table of Open vSwitch | 1 | a metadata that no packet has | none |

Where IPv4 matches overlap, the longer destination prefix wins, then the longer source prefix, then a VLAN, then a port.
A packet sent with a binding label must be IPv4 with that one label. Only the port of a link leads to shared rules, so a host cannot use a segment by sending its labels.

### Labels and MTU

| Path | Labels on its first link | Link MTU for IPv4 | For Ethernet |
|---|---|---|---|
| Per hop | link label | 1504 | 1518 |
| One segment | segment, service | 1508 | 1522 |
| Two segments | segment, segment, service | 1512 | 1526 |

These MTUs are for packets of 1,500 bytes, and exclude one VLAN tag; a second one needs 4 more. Link labels and service labels are below 2^19, segment labels and binding labels from 2^19. No rule changes a TTL.

The VLAN tags of an IPv4 packet are carried unchanged (for inner tags, see [MINOR-6](../docs/known-issues.md)).
The labels go after the tag, as in Open vSwitch; a switch that pushes them before the tag cannot carry tagged traffic.

The Linux datapath of Open vSwitch drops a tagged packet at an MPLS push or pop, and one with two tags at a swap. A switch whose description names
Open vSwitch or Nicira therefore gets actions that remove the tags for that step and restore them. Other switches, and those that give no
description, get standard actions only.

| Step | Actions on Open vSwitch |
|---|---|
| Ingress without `in_port` | `load:0->in_port` first, so that a packet may leave through its port of arrival |
| Push onto IPv4 | `push:vlan_tci,set_field:0->vlan_tci,push_mpls:0x8847,pop:vlan_tci` |
| Arrival with a label | `push:vlan_tci,set_field:0->vlan_tci,clone(decap()),pop:vlan_tci` before any label changes |

### Links and access ports

Queue 1 protects reserved packets from other traffic on a link, if the port has [that queue](../docs/deployment.md). Without it, Open vSwitch ignores the action;
another switch may refuse the rule.

Traffic enters and leaves on access ports, and links carry only booked, labelled packets: an
`egress_port` that belongs to a link is refused. If rules of another writer send traffic over a link
to a source that is not Open vSwitch, name that port in `in_port`, since OpenFlow returns a packet through its port of
arrival only for a rule that names the port.
