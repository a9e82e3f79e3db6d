# LOSS-640: the upgrade dropped all full-size jumbo packets

**Found by** an independent model tester of upgrades, with real packets.

**Symptom.** Hosts had an MTU of 9000 and links 9004, as release 0.3.0 asked. Seconds after the upgrade no packet of 9,000 bytes arrived, and nothing reported a fault.

**Cause.** A path converted to three labels once a probe of 1512 bytes passed.

**Fix.** Probes also measure jumbo sizes, and a path gives up its single label only if segments are known to carry its packets. [Packet sizes](../packet-sizes.md) has the rules, options, cost and limits.

**Tests.** `PathFormTest` and `LinkProbeTest`, the methods that name this id. Two of their earlier tests converted at 1512, and now do at 1516.

| Other place | Result |
|---|---|
| A restoration or another move | Had the bug; it keeps the form now |
| A new path, and one that 0.4.0 has converted, on a link of 9004 | Fixed: one label |
| Two tags on a link of 1512 to 1515 | Fixed: no conversion |

**A raised MTU.** An independent model tester of the data plane raised a link from 1530 to 9004 without a carrier loss. A reservation made 75 s later was `INSTALLED`, and delivered 0 of 50 packets of 9,000 bytes, since a sufficient MTU was never measured again.
Each round on a link below 9004 now has a second probe, of 1604 or 9004 bytes, whose return starts a measurement. Paths get one label within a round and 10 s. Test: `LinkProbeTest.pathGetsOneLabelOnceItsLinkIsRaisedWithoutACarrierLoss`, which replaces the expected failure.
It costs one oversized frame per port and minute on such links, which equipment counts as an error. The start of a cluster and links from 9004 get no further probe.

**A lowered MTU.** A link of 9242 or more was confirmed with 1,526 bytes, so it kept its segments after it was lowered to 9004. Every fourth round now sends 9,242 bytes instead, and its loss starts a measurement.
The ports of a switch take turns, and a late feed or a full `ProbeWindow` postpones it, so the invariant of OUTAGE-800 holds. Such a link's periodic probes have 3,455 bytes on average instead of 1,526; that probe in every round would have been 9,242.
Paths get one label within four rounds and 15 s. Tests: `LinkProbeTest.pathGetsOneLabelOnceTheLargestMtuIsLoweredWithoutACarrierLoss`, which replaces the expected failure, and `SwitchProberTest`, whose idle ports now expect a quarter of large probes.

**What remains.** Other sizes of jumbo packets cannot be known, since OpenFlow reports no access MTU. Expected failure: `LinkProbeTest.linkForJumboPacketsOfAnotherSizeGetsSegmentsWithoutAFault`.
Two ways to observe the loss were tried on the userspace datapath of Open vSwitch 3.1, with hosts of 9100 and links of 9104, which delivered 0 of 50 full-size packets:

| Source of a fault | Result |
|---|---|
| The counters of the link's port | `tx_dropped` and `tx_errors` did not change. Equipment along the link would not show there either |
| `check_pkt_larger` in the ingress rule, and a rule that counts the larger packets | It counted all 150 packets, of which 50 were larger: a cached flow has both branches, and credits the rules of both |

A second meter per reservation in that branch would count correctly. But it changes every ingress rule, and the rule would have to know the exact MTU of its path, of which probes test only ten sizes.
