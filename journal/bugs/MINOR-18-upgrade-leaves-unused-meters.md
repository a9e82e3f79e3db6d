# MINOR-18: the upgrade from 0.1.0 under load leaves unused meters

**Found by** an independent model tester of the operator's tools. After an upgrade during writes, 1 to 4 meters stayed on 6 switches.

**Cause.** A meter has no rule for about a second around each write. Since the fix of [LOSS-16](LOSS-16-foreign-meters.md), an unused meter without a burst is deleted only if the first id is 1.
That fix assumed this of all clusters of 0.1.0, but its `init` already uses 101.

**Fix.** None is safe. Such a meter equals, byte for byte, what `ovs-ofctl add-meter br0 meter=101,kbps,band=type=drop,rate=10000` creates, and 0.1.0 stored no meter ids.
Rules in the old format show who wrote to the switch, but not who added the meter. Deleting it would bring back LOSS-16, which is worse than an unused meter.

**Test.** `known-issues/run MINOR-18` is an expected failure.
