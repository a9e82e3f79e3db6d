# Missing static rules blocked restorations that needed no entry

**Problem.** After an upgrade with a full table, one link failure left all 7 reservations of a source `DOWN` (switch-test-finds.md). Yet a restoration needs no
entry at its source: the ingress rule replaces the drop rule of the same key. Two waits formed a cycle with those drop rules:

1. A search used only verified links, and the source had no entry for its probe rules.
2. No path was confirmed before *all* static rules of its switches. So one refused probe rule, as after a link is added to a full switch, stopped every new path there, also on verified links.

**Invariant.** A restoration waits only for the static rule that keeps it fail-closed, which is an MPLS drop rule.

| Option (compared by reasoning) | Result |
|---|---|
| Delete drop rules to make room | Gives the packets of `DOWN` reservations to foreign rules or wider matches |
| Delete them only while no other rule could match | A foreign rule can arrive at any time, and some reservations still lose their entry |
| A new probe result "cannot be probed" | The same effect as the chosen option, with a change of the peer protocol |
| Restore over any unverified link of a switch that refuses rules | Would also use a cable in the milliseconds between its carrier and its probe |
| Restore over a link whose end has not confirmed its probe rules *and* refuses rules (chosen) | Both facts are in the view already. Such a link ranks like a damped one, and is searched only if no verified path exists |

A path now waits for the desired MPLS drop rule, or for the retained one of an earlier release. The handoff rule serves other writers, and probe rules gate links through their verification.

**Result** on Open vSwitch, after an upgrade from 0.3.0 with exactly full tables and one link failure; single runs on an overloaded machine:

| Full switches | Before | After |
|---|---|---|
| Source | Not run | 7 of 7 deliver again within 0.3 s |
| Source, transit and destination | 0 of 7 | 3 of 7 within 1.1 s; the others stay `COMMITTED`, since 4 static rules took their entries at the destination |

**The price.** Such a restoration trusts the inventory, as release 0.3.0 did, and as the installed paths on that link do. If the cable is swapped, the far switch drops the packets, since new paths have distinct labels,
but the reservation shows `INSTALLED`, with the fault `RULES_REFUSED`. New reservations never use such a link.

**What remains.** At a transit switch or a destination, a `DOWN` reservation holds no rule, so the static rules take the freed entries, and the table is then too small for all that it held.
Probe rules could yield to booked rules, but that needs a reconciler that deletes a desired rule. It was not built, and the README keeps the row for this case.

## A learned limit and the sentinels

A transit switch with a learned limit and one or two free entries takes no path. That is intended. The learned limit counts what the switch held, while the booking also counts
the discovery rule and 9 sentinels: 2 entries more than a quiet Open vSwitch holds, and 10 more than any other switch. Admission does not know the kind of a switch,
and a sentinel without an entry makes every confirmation there take 3 s. The loss is constant, and `flow_cache_lag_ms` on the switch ends most of it.

## Destinations: a refused static rule leaves the booked entries alone

A `DOWN` reservation holds no rule at its destination, but books one there. So the log already says which free entries are spoken for.

**Invariant.** While a switch is overbooked, a static rule that it has refused as full is not retried, and no sentinel is added. The MPLS drop rule and gates are exempt.
The refusal stays reported, which is what admits restorations over unverified links. The capacity probe finds a raised limit, since no retry does.

| Option | Result |
|---|---|
| Delete installed probe rules for a refused restoration (by reasoning) | The neighbors have been told that the switch returns probes, so its links would become suspect. It would also strip a switch that restarts with a small table |
| Withhold the static rules of every overbooked switch, refused or not (by reasoning) | Survives a takeover, but a switch that restarts would get no segment entry rules, which breaks every path through it |
| Retry whenever the table is full by its learned limit, to find a raise (by reasoning) | The retry waits for the next deletion, and takes exactly the entry in question |
| Withhold the refused static rules only | The first restoration of 7 stayed `COMMITTED`: the sentinels took the entries instead |
| Withhold those and the sentinels (chosen) | 7 of 7 restored after an upgrade with an exactly full destination, in `FullTableRecoveryTest` |

**What remains.** A new owner has seen no refusal, so it writes the static rules first. And admission takes no path through an overbooked transit switch, although the booked static rules are not on it.

## A new owner

A listing does not show whether a rule was refused or deleted by another writer, and a deleted handoff or segment entry rule that stayed away would stop working traffic.
The log need not record the refusal, though: it suffices to ask whether anything depends on the missing rule. A new owner treats missing static rules as refused if all of this holds:

| Condition | Without it |
|---|---|
| The static rules, the held sentinels and the booked rules of paths exceed the limit | A deleted host filter would stay away on a switch that is overbooked only by absent gates and sentinels |
| The listing has a rule of netquorum | A restarted switch would get no static rules |
| Only optional rules are missing, as after 0.4.0; or no link has been told that the switch returns probes, and it has no shared or Ethernet rule, as after 0.3.0 | Deleted probe and segment rules would stay away |

Gates and port rules are always written, and so are the handoff and drop rules while a foreign rule depends on them.
In `FullTableRecoveryTest`, 7 of 7 paths return after a restart of all controllers, with the rules of either release. The first version did not count the sentinels, and restored 1 of 7 with those of 0.4.0.

## Still open: transit switches

A `DOWN` reservation books nothing in transit, so the static rules get those entries, and a switch loses as many entries for paths as it has static rules. These options were compared by reasoning; none was built.

| Option | Result |
|---|---|
| Log the number of withheld static rules, and let moves use that many entries | Needs version 5, and a second kind of refusal in the view, since paths avoid a refusing switch. It helps only until enough paths have left for all static rules to fit |
| Report a learned limit that includes them | Needs no version, but the switch is then not overbooked, which is what withholds them |
| Delete static rules for a restoration | Gives up host filters and the verification of links for good, on every full switch |

A destination that 0.3.0 left without any rule, because all its reservations are `DOWN`, looks restarted to a new owner, and gets its static rules first.
