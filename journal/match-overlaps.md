# Matches do not overlap by accident

**Problem.** One reservation matched `in_port` 10. Another application reserved 10.0.0.0/24 at that switch without a port, and received those packets of the first. Both were `INSTALLED` without a fault (SECURITY-24).

**Decision.** The leader refuses the overlap in its own copy of the state, so concurrent requests are ordered like bookings. Only a creation is checked.
A repeated reserve ignores `allow_overlap` when it compares bodies. Otherwise a program that adds the field after an upgrade would get `ALREADY_EXISTS` for its own reservations.

## The index

A match is a ternary pattern of 128 bits, and the query is whether any stored pattern intersects it. Hash tables per combination of masks were rejected on paper:
a query that is wider than the stored patterns needs a table per pair of masks. Two designs were measured, with 50,000 stored matches and queries that overlap none, which is the common and the slowest case for a scan.
Ranges are of three runs on a busy shared machine.

| Stored; query | Scan of a flat array, µs | Trie, µs |
|---|---|---|
| Every second /32; the others | 38 to 52 | 0.01 to 0.07 |
| Port and odd VLAN; even VLAN alone | 60 to 70 | 0.02 to 0.07 |
| Sources with one destination; another destination | 39 to 54 | 0.02 to 0.06 |
| Half sources, half destinations, on two ports; both prefixes | 41 to 54 | 0.8 to 2.6 |
| Random pairs of prefixes; a destination alone | 51 to 54 | 5 to 14 |

The first three rows end at the root, because each node knows the bits on which its patterns agree. They show that pruning, not a descent; the last two rows are the honest cost.
At 100 matches both take under 1.5 µs. Adding a match takes 0.7 to 2.6 µs, on every replica. The scan would have been enough for one switch's rule rate, but not for a snapshot load, which makes one query per match.

Building the trie lazily, on the leader only, was dropped: the first query would stall admission for 100 ms, and every controller needs the count of nested pairs for `status`.

## WRONG-55

Open vSwitch 3.1.0 misdelivers packets of overlapping prefixes, and OpenFlow offers no repair, so admission refuses them there.

- **Which overlaps.** Those that differ in the length of a prefix, with an omitted one as /0. Only a /32 inside a /24 was reproduced. By the cause, a wildcard around a prefix gives the same overlapping cached flows, so it is refused too.
  Overlaps in port or VLAN alone are accepted; no misdelivery has been seen with them, but none was searched for.
- **How the leader knows the version.** The owner reports one bit with the switch's ports. Logging it would cost a decision per switch at each connection, and a switch condition would list every old switch as a problem, even without overlaps.
  The bit states support, so a switch without a report or a description is refused. A stale source makes the origin retry instead.
- **Versions.** 3.5.0 is the first that was tested and passed. The description does not name the datapath, so the kernel datapath of an older version is refused too, until the operator marks the switch.

## As built at commit 9f978fd3

### Overlapping matches

A two-way reservation has a match at each end. Two matches at one switch *overlap* if a packet can satisfy both, as do `in_port` 10 and `ipv4_destination` 10.0.0.0/24.

| The new match | Result |
|---|---|
| Equals another one | `ALREADY_EXISTS` |
| Overlaps another one | `MATCH_CONFLICT`, which names that reservation. If either has payload `ETHERNET`, `allow_overlap` does not change that |
| Overlaps, with `allow_overlap` | Accepted; the [more specific match](segment-tables.md#rules) takes the common packets |
| Overlaps and differs in a prefix, with `allow_overlap`, on a switch that may [misdeliver](../docs/deployment.md#overlapping-prefixes) such packets | `MATCH_CONFLICT`. An omitted prefix counts as /0 |

The port, or the VLAN of a port, to which an Ethernet service delivers receives no other reservation's traffic: the later request gets `MATCH_CONFLICT`. An IPv4 match without `vlan` delivers to every VLAN.
A new Ethernet service also waits up to 1 s, and then gets `OVERLOADED`, while a released reservation may still deliver there, that is, until its source has confirmed, lost its link or been removed.

Only a new reservation is checked. An existing one can always be resized, restored and reserved again, with or without `allow_overlap`.
