# OUTAGE-701: a port of 25 Gbit/s made the load unreadable

**Found by** an independent model tester who compared 0.4.0 with public reports and specifications.

**Symptom.** One switch with such a link port and a `flow_cache_lag_ms` of 400 gave every load read `STALE_VIEW`.

**Cause.** Open vSwitch 3.1 states speed 0 for 2.5, 25, 50, 200 and 400 Gbit/s. A port without a speed counted as a [tunnel](WRONG-66-tunnel-counters.md), whose counters are read only after the lag.

**Fix.** A port is virtual only if it also states no current, advertised or supported feature. A device states its medium or autonegotiation; a tunnel or patch port has no features at all.

**Tests.** `PhysicalPortLoadTest`, and `CodecTest.portsAndCountersAreDecoded`.

**Cost.** None. Such a switch no longer revalidates for each reading.

**Other places.** A real tunnel port with that lag still gets `STALE_VIEW`, and rightly: the lag declares that its counters may be that old. The same holds for a device that states no feature.
Discovery proposes no capacity for a port without a speed, which is no wrong answer.
