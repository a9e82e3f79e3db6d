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
