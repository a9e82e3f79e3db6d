# Two-way reservations and Ethernet services

**Problem.** A ping needed two orders and static ARP. When two such pairs shared a detour with room for one, 11 of 16 cuts left each pair with one direction, so both were dead.

## One record, two legs

Two linked records would need a transaction for every change. One record with a reverse leg gets that from the log. To keep the change small, a route always means the forward links:
only `PathLabeler` builds the reverse path, and only `LinkBookings.canAddPath` tests the opposite link. The switch side sees `listDirections()`, two one-way records, so its rules needed no notion of a direction.
`TwoWayTest` repeats the trial above on four seeds: one pair keeps both directions, and the other has none.

## Matches at both ends

Each direction's selector enters the trie of its ingress. The hash index of equal selectors knew only the source, so I deleted it instead of extending it: the trie's search for overlaps already meets an equal match.

A two-way match needs both ports. Mirroring `{in_port: 10}` without an egress port would select all IPv4 of the destination.

## One filter per demand

Drains, exclusions and the MTU of Ethernet all hide links from one demand. Testing them as capacity would give `NO_CAPACITY`, with a proof that the leader cannot check, so `DemandLinks` shows them as down.
The explanation of a refusal uses the same class, and names the link and the cause. A link that becomes unsuitable under a path is left by the [sweep](drains-and-reoptimization.md), which needs no index by region or risk group.

An exclusion that names nothing in the inventory is refused. Accepting it would suit a risk group that is added later, but a misspelled name would silently void the guarantee.

## Edits

An edit is a resize whose record carries the new demand, so the search, the leader's repair and the refusals are those of a resize.
My first plan logged the demand and the move as two changes, which a watcher could see as a new path under the old bound at one revision. `SET_DEMAND` therefore only prepares the next operation.
An edit that changes no rule keeps its confirmations; otherwise a new description would read `COMMITTED` while an ingress is unreachable.

## What failed

The first service between two ports of one switch stopped the leader's admission: both directions took the same next binding label of that switch. Every test until then had two switches.

## Under faults

The simulator's checkers know only one-way reservations. Instead of teaching each of them a second direction, `ReservationDirections` mirrors a reply from its public fields alone, so the checkers share no code with the product's `listDirections`.
Delivery, the stop after a confirmed release, the egress, and the final bookings, rules and meters are then checked per direction. A `DOWN` reservation must drop at both ends, and have no path that fits both ways.

18 seeds passed, with mirrored IPv4 matches, binding labels, Ethernet between two switches and within one; the even ones add priorities and isolated ingresses. The first run failed on 5 of 8 seeds because of the checker: `DisjointMatches` ignored the ports, which had been equal in every earlier workload.
The seeds declare no table limits, since the oracle of free entries counts one direction.

A third of the audit workload's reserves are bidirectional; its sums of bookings and its traces cover the reverse path.
On three local controllers, two Ethernet services of 60 Mbit/s shared a detour of 100 Mbit/s. After each of 16 cuts, one delivered in both directions and the other dropped in both.
