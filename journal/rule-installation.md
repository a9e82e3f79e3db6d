# Rule installation: one command per entry at a time

## Problem

An ingress change has dependent parts: a meter must exist before its rule, the old meter may go only
after the rule has moved, and no path may carry more than its booking in between. OpenFlow lets a switch
reorder everything between two barriers, and a barrier reply does not mean that the commands succeeded.

## Options

These were compared by reasoning and by counting round trips; only the chosen one was built.

| Option | Switch round trips to reserve a path of n switches | Weakness |
|---|---|---|
| Meter and rule in one batch | n | Relies on in-order execution |
| Meter, barrier, rule, barrier in one write, modifying the meter on a reroute | n | If the rule is refused, a raised meter overbooks the old path |
| Each rule or meter sends its next command only after the outcome of the last, with a new meter per path | n + 1 | One more write per reservation |

The third is used. Its extra round trip adds no latency, since the meter is written while the hops are being
confirmed. The next command is computed from the expected and the known state, so reconciliation, retries
and ordinary changes are one code path. The simulated switch executes each batch in reverse order.

## Fewer writes

System calls dominate on a shared machine, so two kinds of write are avoided. The deletion of a retired hop
waits for the switch's next batch or probe. A barrier reply vouches for the switch, and postpones its echo.
Neither gain has been measured by itself.

## Hop confirmations

Confirmations that are only pushed are lost with a connection or an owner. Confirmations that are only
polled add a WAN round trip to every request. Both are used: push once, and poll from the ingress after
150 ms. Only the waiting ingress keeps retry state. A confirmation names (slot, path revision), not the
label, and is sent only when the installed rule equals the expected one. A wrapped label is therefore safe
without waiting for both ends of a link to reconcile: a leftover rule is overwritten before the confirmation.

## Slow switches

An echo queues behind flow-mods. At 2,000 rules/s, an unbounded burst of 6,000 would delay it by 3 s, so the
switch would be stale in the view, and then unreachable. A fixed window of 256 would limit a fast switch
40 ms away to 6,400 rules/s. The window therefore adapts to the barrier latency. In virtual time the age
stays under 400 ms during that burst, and a switch at 200 rules/s is not declared unreachable.

## Deletions on a saturated switch

After an overload, `check` found 7,650 rules on a switch that should have had 1,486. Deletions had a fixed quarter of a contended window,
on the wrong assumption that any share bounds their backlog. Each added rule is deleted later, so that takes half.
The table shows 60 s of reserves and releases in virtual time, on a switch that executes 200 commands/s.

| Share of deletions | Most rules on the switch | Reservations completed |
|---|---|---|
| A quarter | 6,542, and growing | 9,029 |
| A quarter, and half once the oldest is 5 s overdue (used) | 1,002 | 6,377 |

The higher rate of the first row lasts only until the table is full. A constant half was not measured; it would take a third
of the rate from short bursts of new rules, such as restorations.

## Read barrier and committed entries

Transit rules are written at commit, but a read barrier covers only visible entries, so a new owner might
seem able to delete a rule that it does not know yet. It cannot: ownership is in the same log, and both
kinds of change reach the switch thread in log order, so the old owner wrote nothing after the entry that
deposed it. Predicted rules are the exception; see [early-installation.md](early-installation.md).

## Rules deleted by other writers

The first version noticed `ovs-ofctl del-flows` only at the next takeover, and until then reported a
black hole as installed. Listing all tables periodically would read 1.5 million rules per period. Rules
now request FLOW_REMOVED, and a removal that our own deletion does not explain starts a reconciliation.

The guess that this also covers `del-meters` was wrong: Open vSwitch 3.1 deleted the ingress rule with its
meter, and no reconciliation followed within the test's two minutes. OpenFlow 1.3 has no removal reason for
that case. The meters alone (24 bytes each, 200,000 in all) are now listed every 10 s.

## Codec

The dozen message types are written directly on `ByteBuf`. openflowj had been measured at 2.3 KB of garbage
per flow-mod, or 345 MB/s at 150,000 flow-mods/s, and throws on the role-status message of Open vSwitch. It
remains the oracle of the codec test.

## As built at commit 9f978fd3

### Installing a path

1. Each hop's owner writes the rules that its switch lacks: [before the commit](early-installation.md#before-the-commit) if it can, otherwise
   at the commit. At the commit, the ingress owner writes a new meter, unless the reservation has one of the same rate.
2. Each hop's owner [confirms](rule-confirmations.md#confirmations) the path's rules to the ingress owner, at once if the switch holds them. A waiting ingress also asks for
   the missing confirmations, after 150 ms and then at least every second, so lost messages and owner changes cost only time.
3. When all hops are confirmed and the entry is committed, one flow-mod moves the traffic to the new
   path and meter. Until then the previous ingress rule stays, also under a new owner.
4. Once the [flow cache](revalidation-evidence.md#flow-caches) is revalidated, the ingress owner logs its confirmation, which frees
   the bandwidth of the older paths. Their meters, and the rules that no other path shares, stay for a grace period of 1 s, for packets in flight.

A resize on the same path changes only the meter. A release deletes the ingress rule first.

What a switch must hold for a match is a pure function (`IngressState`), and one
`Reconciler` writes the difference for every kind of rule, with one command in flight per match.

Commands go in batches that end with one barrier. A command has succeeded if no error with its xid precedes the barrier reply.
The limit on unanswered commands follows the measured rate of the switch, from 4 to 8,192, in four batches. It aims at a queue of 70 ms in the switch, and an answer within 250 ms.
On a saturated switch, clients' writes and background moves take turns. Deletions of unused rules and meters wait for both, and get half of the commands once they are 3 s overdue.
A refused command is retried after 100 ms, doubling to 3 s, with a quarter of the capacity that is left.
