# MINOR-6: inner tag loses dei

**Found by** an independent model tester of real switches.

**How it shows.** An inner VLAN tag loses its DEI bit.

**Cause,** as reported; no patch has confirmed it. `RuleCodec` pops and pushes the tags, and Open vSwitch does not restore that bit.

**Fix.** Not attempted. The standard actions keep the bit, but the Linux datapath drops tagged packets with them, and no OpenFlow field holds the inner tag while both are removed.

**Test.** `known-issues/run MINOR-6` is an expected failure. It covers one case.
