# Keeping packets on their own rule

**Problem.** Release 0.1.0 deleted the ingress rule of a `DOWN` reservation. On Open vSwitch 3.1, with one reservation for port 10 and VLAN 7 and
another for all of port 10, 101 of 101 frames of the first then left at the destination of the second. The same happens whenever a narrow rule
is missing beside a wide one: before the first installation, after a switch restart, and while priorities are being raised.

## When to write a drop rule for a missing rule

| Option | Result |
|---|---|
| Whenever the ingress rule must wait | Built first. The hops are often confirmed just after the meter, so a reserve over four switches cost 6 commands instead of 5, and the ingress rule waited for the drop rule's barrier |
| **At once if the switch has a match of a lower priority; otherwise after 150 ms or a refusal** | Chosen. The usual reserve costs 5 commands again |

## Order

| Option | Result |
|---|---|
| One barrier per priority | Not built. One refused rule would block all lower priorities, also on other ports |
| Compare each match with all that lack a rule | Not built. It is quadratic after a restart |
| **Compare with at most 256, and assume that the next overlaps** | Chosen. It is exact in normal operation, and goes priority by priority after a restart |

I first let any rule overwrite a forwarding rule without waiting, since it takes no more packets. Seed 62 of the random simulation led me to the
exception: if the match passes to a new reservation, the same packets go to another customer. Such a rule now waits behind a drop rule.

## Upgrade

IPv4 ingress priorities rose by 5,000, so the old rules would have been deleted as unrecognized, with a gap until the new ones. Now they are parsed, and
each is added again with the path that it has, in the order above, before the old copy is deleted. Writing the record's newest path instead would make a wide
rule wait for the unconfirmed hops of a narrow one. With 103 reservations installed by 0f80cf2 on userspace Open vSwitch, 6,236 of 6,236 frames
of four of them reached the right port during the upgrade (one run).

## As built at commit 9f978fd3

### Drop rules

A wider match must not take the packets of a reservation that cannot forward them. A `DOWN` reservation has a drop rule in
place of its ingress rule. So has a reservation with `match` whose ingress rule cannot be written yet: at once if a wider match overlaps it,
and otherwise after 150 ms. A release deletes the rule, and the packets then belong to the wider match.

A match gets its rule only after the narrower matches that overlap it have theirs, which also orders the rules of a restarted switch.
A wider rule that the switch holds already takes the packets of a new narrow reservation until the switch has answered the first commands for that one.

If the switch refuses even the drop rule, the owner overwrites the wider rules that would take those packets with drop rules, which needs no free entry.
**Those wider reservations deliver nothing** until the switch accepts the narrow rule or its reservation is released. They are [`COMMITTED`](table-occupancy.md#lost-rules) meanwhile, with the fault `RULES_REFUSED`.

### Rules of release 0.1.0

The first owner after an upgrade converts the rules and meters while they carry traffic. It adds each IPv4 ingress rule at its new
priority, narrowest first, and then deletes the old one, so the table needs free entries. In a full table the old rules keep forwarding, and are
moved and resized at their old priority; in a nearly full one, each free entry converts about one rule per 3 s. Binding-label rules up to release 0.3.0 are replaced in the same way. The owner overwrites all other rules and meters in place.
