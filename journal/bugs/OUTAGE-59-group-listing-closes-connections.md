# OUTAGE-59: a large foreign group makes a switch change its owner without end (regression of WRONG-12)

**Found by** an independent model tester of that fix. With a group of 1,600 buckets on Open vSwitch, the restart of a standby caused 57 owner changes in 90 s.

**Cause.** The marker was in the actions of a group, which OpenFlow 1.3 lists only for all groups at once. A group over 64 KiB makes that reply malformed, and the owner closed the connection.

**Fix.** The marker is the bucket count, which the statistics of that one group show. It has only 256 values, so a comparison that finds it equal is repeated once with a later marker.

**Test.** `CodecTest.markerIsTheBucketCountOfOneGroup` and `DuplicateDpidTest`. The reproduction shows no owner change.

**Cost.** Twice the messages per comparison, and up to 256 empty buckets on a switch. A switch that allows fewer buckets refuses the higher markers, and those comparisons rely on reads alone.
