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

**What remains.** An independent model tester of the data plane raised a link from 1530 to 9004 without a carrier loss. A reservation made 75 s later was `INSTALLED`, and delivered 0 of 50 packets of 9,000 bytes, since `PortProber.isMtuFinal` ends the measurements at a sufficient MTU.
Expected failure: `LinkProbeTest.mtuThatIsRaisedWithoutACarrierLossIsNotMeasured`.
