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

A binding rule matches any stack depth, and adding `bos=1` would change the key of every stored rule. A host can thus send `[binding, X]`. On a per-hop path that becomes `[link label, X]` on a link,
which looks like a segment with the service label X. The first design gave link labels and segment labels one range, so this would have reached any customer's port.
Segment labels now start at 2^19, above the link labels. On a segment path the service label is not at the bottom, and matches nothing. `RuleFormTest` has all three cases.

## No TTL

The prototype decremented the TTL at each swap. A path has no limit on its length, and a large ring has paths of more than 255 hops. Rules never change, so no loop forms
among them, and per-hop rules never had a TTL either. Segments leave it alone.

## Five tables

Admission runs on replicated state, which does not know a switch's table count. Instead of a second path form for small switches, every switch needs table 0, the pop, label and frame tables, and a handoff table.
For the same reason the three rules of Ethernet services are booked everywhere, although only Open vSwitch gets them.
