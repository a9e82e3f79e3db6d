# Packet sizes

**Problem.** Probes, admission, discovery and the manual each had their own idea of a path's overhead, and all assumed packets of 1,500 bytes
([LOSS-640](bugs/LOSS-640-jumbo-packets.md), [WRONG-641](bugs/WRONG-641-full-size-packets.md), [WRONG-642](bugs/WRONG-642-capacity-above-line-rate.md)).

**Invariant.** `PathOverhead` alone knows the overhead. Probes test exactly the MTUs at which one of its results changes, and a test compares the guide's table with it.

OpenFlow 1.3 reports no MTU, and an access port returns no probe. So the size of the hosts' packets can only be inferred from the smallest link of a path:

| Its MTU, for IPv4 | New path | Path with one label |
|---|---|---|
| Below 1504 | One label, and the fault `MTU_TOO_SMALL` | Stays |
| 1504 to 1511 | One label | Stays |
| 1512 to 1515 | Segments | Stays, since packets with two tags fit only so |
| 1516 to 1603 | Segments | Converts |
| 9004 to 9011 | One label; segments convert back | Stays |
| Any other from 1604 to 9241 | Segments | Stays, also when it moves |
| From 9242 | Segments | Converts |

| Option (compared by reasoning) | Result |
|---|---|
| A packet size per access port in the inventory | Exact, but a new attribute, and its default would have the bug during the upgrade |
| One label on every jumbo link | Links of 9000 or 9216 under hosts of 1500 are common. Their paths would take a rule per hop, and could fill the tables |
| Never convert to segments | Every path that was admitted while a link was being measured would keep its rules for good |
| Refuse IPv4 on a link of 1500 | Refuses reservations whose packets fit, such as those of a first trial |
| **The table above** | Chosen |

**Formats.** The report of a switch keeps the three MTU classes that release 0.4.0 reads, and has the exact size in a new field. Without it, a class means what it meant in 0.4.0. So nothing waits for `finalize-upgrade`, which an upgrade from 0.3.0 requires.
The API's `verified_mtu` is unchanged.

**Cost.** A link of 1530 gets six probes of 1604 bytes that fail, once per owner and carrier loss, and then one more per round. An unlimited link, as in the emulator, gets one probe of 9,242 bytes instead.
Only a link that restricts segments is measured in every round. A report has up to one more byte per port.

**What remains.** On a link for jumbo packets other than 9,000 bytes, a new reservation needs the documented 12 bytes, and so does one that returns from `DOWN`, which has forgotten its form. No fault shows a lack of them.
A link that is [raised](bugs/LOSS-640-jumbo-packets.md) is noticed in the next round. One that is lowered from 9242 or more to 1526 or more is noticed within four rounds. A new link of 9004 can get segments in its first 250 ms; they convert back after 10 s.
