# MINOR-6: inner tag loses dei

**Found by** an independent model tester of real switches.

**How it shows.** An inner VLAN tag loses its DEI bit.

**Cause.** `RuleCodec` removes and restores all tags, and Open vSwitch pushes a tag without that bit. The standard actions keep it, but the Linux datapath drops tagged packets with them.

**Attempts,** with rules from `ovs-ofctl` on the userspace datapath of Open vSwitch 3.1. The aim is to remove only the outer tag. No field holds its type, so only the end of a `clone` can restore it.
`POP` is `set_field:0x1000->vlan_tci,pop_vlan`. The push is `push_mpls:0x8847,clone(POP,pop_mpls:0x8847,FLUSH)`, and the pop `clone(POP,FLUSH),pop_mpls:0x0800`.

| `FLUSH` | Result |
|---|---|
| `clone(decap())` | Frames with two tags are dropped |
| `clone(set_field:0->vlan_tci,decap())` | Frames with 0, 1 and 2 tags arrive, and the inner tag keeps the bit |

**Fix.** Not made, although the second form shows that one is possible. It was not run on the Linux datapath, and depends on an undocumented state: an MPLS packet without a label.
It also needs nested clones in the emulator and a conversion of every ingress and egress rule. The outer tag is still pushed anew.

**Test.** `known-issues/run MINOR-6` is an expected failure. It covers one case.
