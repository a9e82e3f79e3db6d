# SECURITY-873: retained rules deliver a lost service into the VLAN of a new one

**Found by** an independent model tester of restores, before any release had the bug.

**How it showed.** A trunk port had a service in the backup. A lost service of an unconnected source used another VLAN there, which the restored cluster gave to a new customer. That VLAN got 50 of 50 foreign frames on Open vSwitch.

**Cause.** The first fix of [OUTAGE-751](OUTAGE-751-restore-cuts-moved-path.md) kept the transit rules of the lost history, and relied on the deletion of its service rules. But a service rule is shared per port and payload, and the source sets the VLAN.

**Fix.** That [retention](../lost-traffic.md#retained-rules-withdrawn) is removed: a listed switch again deletes each shared rule that no restored path uses. No narrower condition is sound, since a lost and a moved path can carry the same labels.

**Test.** `HistoryBreakTest.lostPathDoesNotReachAPortThatARestoredReservationUses`, for IPv4 and Ethernet.

**Cost.** A moved path is cut until its source connects, as in 0.4.0.

**Other places.** A lost path that needs only rules of the backup is [SECURITY-874](SECURITY-874-lost-path-uses-restored-rules.md).
