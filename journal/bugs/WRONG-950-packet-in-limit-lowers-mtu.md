# WRONG-950: under a packet-in limit, healthy links got a lower MTU

**Found by** an independent model tester of the clients and tools.

**How it showed.** Two Open vSwitch daemons had 48 links and `controller_rate_limit=100`. After a takeover, 15 to 17 links fell from 1526 to 1512, and their Ethernet services showed `MTU_TOO_SMALL` for over 35 s; 0.4.0 did not do that.
Of 48 new links, 10 to 12 refused Ethernet services with `NO_PATH` for up to 53 s, as 4 did in 0.4.0.

**Cause.** The ports of a switch measure at the same times, and together exceed the limit. A size whose five probes were all discarded counted as too large.

**Fix.** A probe that fits and returns only after a repetition shows that the switch loses probes for another reason. While that is recent, a measurement that ends below the known or the standard MTU changes nothing, and is repeated, one port per 100 ms, up to three times.
A new link is verified only once it has passed the standard size, or its measurement has ended.

| Option | Why not |
|---|---|
| Repeat every low result in turn | 2,000 links that are really lowered would take 200 s |
| A short probe before and after each large one | Three times the packet-ins, under a limit on packet-ins |

**Test.** `SwitchProberTest.packetInLimitGivesNoLinkALowerMtu`.

**Cost.** A new link below 1526 is verified 3 s later; that applied only below 1504 before. Beside a lossy port, a lower MTU is noticed up to 10 s later.
