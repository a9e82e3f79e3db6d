# WRONG-200: the rule of a released reservation took the packets of an installed one

Fixed. Test: `OverlappingMatchesTest`.

**Problem.** 100 VLAN services of one port were released while their switch was disconnected, and a service for the whole port was reserved. The switch,
a real Open vSwitch behind a proxy that took 40 ms per command, then reconnected. After the reply `INSTALLED`, frames of 23 of the 100 VLANs still reached the
far end of the released services. A one-way service at 20 ms per command showed it for 41 of 200. Any match that a released one of a higher priority overlaps was affected.

**Cause.** A release frees its match at the commit, and an ingress confirmed a record from its own rule alone. After a listing, the entries are written in no particular order.

**Wrong guess.** A slow switch that stayed connected was expected to show it too. It did not in four runs, nor did a reconnect at 10 ms per command or faster.

| Option | Result |
|---|---|
| Refuse an overlapping reserve until the release is confirmed | Not built: an unreachable far end would block the port |
| Write deletions first | Not built: a refused deletion and the flow cache would still break the promise |
| Confirm only after the deletion and its revalidation (`ObsoleteRuleGuard`) | Chosen. It costs nothing unless such a rule exists |

Only releases that precede the reservation count, so a stream of narrower releases cannot starve the resize of a wider one.
