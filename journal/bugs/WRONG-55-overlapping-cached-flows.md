# WRONG-55: overlapping cached flows misdeliver the packets of installed reservations (refused at admission since 0.4.0)

**Found by** an independent model tester of the switches, who saw 13 misdelivered packets once. A second one reproduced a misdelivery that fits them.

**How it shows.** A /32 inside a /24 carries traffic and is released, and another address of the /24 gets its first packet. If the /32 is reserved again, it is `INSTALLED`, but its packets keep the path of the /24.
If the /24 is rerouted instead, the packets to that address are lost. About a third of ten such pairs were affected for all 12 s of the measurement. The OpenFlow rules are correct.

**Cause.** A defect of the userspace datapath of Open vSwitch 3.1.0, which `ovs-ofctl` shows without any controller. The cached flows of the /32 and the /24 overlap, and by reading, the revalidator
finds the one to modify by a packet lookup, which can return the other. Version 3.5.0 passes all three cases. The kernel datapath and the versions between were not tried.

**Wrong guess.** A starved revalidator: its `dump duration` was 1 to 4 ms.

**Attempts,** one run each:

| Measure | Result |
|---|---|
| Write the rule again | 470 of 940 packets are still misdelivered |
| Write a drop rule, and the rule again 0.3 s later | No misdelivery after a second reserve, but it interrupts traffic, and leaves the overlap that a reroute meets |
| `prefixes=none` on table 0 | No misdelivery, but the cached flows still overlap, so it probably only changes an order |
| `ovs-appctl upcall/disable-megaflows` | Prevents it. It lasts until `ovs-vswitchd` restarts, and each connection then needs its own cached flow; that cost was not measured |
| `ovs-appctl revalidator/purge` | Ends it |

OpenFlow can do neither of the last two, so the controller has no fix. The deployment guide asks for 3.5 or for that command.

**Test.** `known-issues/run WRONG-55` is expected to fail.

**Since 0.4.0** admission refuses overlapping prefixes on such versions; see [match-overlaps.md](../match-overlaps.md). The script became `DatapathContract.overlappingPrefixesAreAcceptedOnlyOnAFixedVersion`.

**Fixed at cluster version 5.** The conclusion above was wrong: [OpenFlow can purge the cache](../flow-cache-purge.md), and the owner does so after each change on a defective version. That also covers overlaps from before 0.4.0.
`UserspaceDatapathTest.addressThatIsReservedAgainInsideAPrefixLeavesItsCachedFlow` is the first case above, on 3.1.0 with real packets. With the purges disabled, all 12 frames of one address reached the wrong host; with them it passes. The reroute was not run again.

The versions from 3.1.3 to 3.4 get no purges, since they have the upstream fix of that lookup. None of them was run, so admission still refuses new overlaps below 3.5, and `status` still lists the old ones.
