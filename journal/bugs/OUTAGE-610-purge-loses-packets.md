# OUTAGE-610: a purge loses packets of unrelated reservations (open)

**Found by** the measurement of the fix of [SECURITY-610](SECURITY-610-stale-cached-flows.md), whose cost it is.

**How it shows.** On the userspace datapath of Open vSwitch 3.1.0, with 1,000 flows at 10,000 packets per second, each change of a switch loses 280 to 940 packets.

**Cause.** The purge deletes all cached flows, so every active flow needs an upcall at once.

**Attempts.** [flow-cache-purge.md](../flow-cache-purge.md) has the designs that were tried instead. The purge stays, since without it packets reach the wrong customer.

**Test.** None.
