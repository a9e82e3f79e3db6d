# WRONG-641: full-size packets were lost without a fault

**Found by** two independent model testers with real packets, one of the data plane and one of the public documents.

**Symptom.** An IPv4 path lost all packets of 1,500 bytes on a link with the default MTU. Across a bridge of 1508, which was verified for 1512, it lost all tagged ones.

**Cause.** No probe tested the size that one label needs, and only Ethernet services had the fault. A probe had no tag, and so used the 4 bytes that equipment allows for one.

**Fix.** Probes test 1504 too, and a padded probe has a priority tag. Every path gets `MTU_TOO_SMALL` from a link that is measured below what its form needs. See [packet sizes](../packet-sizes.md).
Four more bytes without a tag were no option: Linux refuses to send them on a link of exactly the right MTU.

**Cost.** Equipment along a link must pass frames with a priority tag, or the link counts as too small.

**Tests.** `LinkProbeTest.linkThatDropsFullSizePacketsIsAFault`, `SwitchProberTest.fullSizeProbeHasAPriorityTag`.

**Other places.** The tag also corrects 1522 against 1526. A path that cannot convert to one label for lack of entries now has the fault.
