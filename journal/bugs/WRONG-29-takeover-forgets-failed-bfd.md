# WRONG-29: a takeover forgets a failed BFD session

**Found by** an independent model tester of real switches. After a takeover, a link with failed BFD read `UP` if its switches had no other live port.

**Cause.** `SwitchMonitor` took a missing `OFPPS_LIVE` for a failure only after it had seen that bit on some port in the same session.

**Fix.** The description of Open vSwitch implies that the switch sets the bit.

**Test.** `MonitoringTest.portOfOpenVSwitchWithoutTheLiveBitIsDownAlsoIfNoPortIsLive`.

**Cost.** A switch that describes itself as Open vSwitch and never sets the bit has no usable port. For other switches OpenFlow 1.3
has no capability flag, so they are still recognized by one live port.
