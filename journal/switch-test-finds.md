# Finds of an independent test on Open vSwitch

The reconciler, the owned tables and the probes were tested with real packets on Open vSwitch 3.1 with the userspace datapath, and with the real release 0.3.0 for upgrades.
Each frame had a sequence number, and every host recorded what it received. The machine was overloaded, so no time below is a benchmark.

## An upgrade opened a full table to unknown labels

Release 0.3.0 puts the MPLS drop rule at priority 39999, and this one at 39900. The old rule stayed for a grace period, but unused entries skip that period when a table is full.
So the owner deleted the old rule first, and `actions=NORMAL` flooded unknown labels until the new one arrived: 74 of 17,847 and 88 of 23,622 frames, against 0 of 26,628 with free entries.

| Option | Result |
|---|---|
| Keep priority 39999 for good | It outranks the entry rules of other writers |
| Delete and add in one batch | A switch may reorder the batch, and there is still a gap |
| Keep the old rule until the switch holds the new one | Chosen. It is an invariant instead of a timer. It needs one more entry for a while, which the booking of the static rules covers |

## A successful move lost the packets of a foreign pipeline

The handoff rule matches `metadata=0/0x4e51`. A pipeline that sets metadata and runs `resubmit(,0)` reaches table 0 a second time, and misses that rule.
The move reported success, and that stream lost every frame from then on, in two of two runs. Three other streams lost none.

| Option | Result |
|---|---|
| Two handoff rules, for both values of one bit | Matches everything, but costs an entry on every switch for a rare pipeline |
| Rewrite `resubmit(,0)` | Changes rules outside table 0, and cannot reach groups or `learn` |
| Refuse the move | Chosen, as for other actions that refer to a table. The rules keep working where they are |

The move refuses a rule of table 0 that matches metadata, and a rule elsewhere that names table 0 in `resubmit` or `ct`, also inside `clone`. It does not read groups or the rules that `learn` will add.

## Unreserved traffic made a working link suspect

Probes use queue 1, but the userspace datapath selects no queue, and the deployment guide had a filter only for MPLS. With 45 Mbit/s of unreserved traffic in each direction of a 5 Mbit/s link, the link became `SUSPECT`
at its first periodic round, in two of two runs. A reserve got `NO_PATH`, while the installed reservation lost none of its frames. With a filter for `0x88b5`, the link stayed `VERIFIED` for 125 s.
Labelled probes would need no new filter, but the far switch of an older path could take the label for a reservation's. The guide now has the filter, and the upgrade has a step for it.

## Three smaller bugs

- A move of 8,000 rules that was killed during its deletions lost no frame, but could not be repeated: the 512 moved rules counted as residents of the handoff table, which exceeded the limit on comparisons.
  Residents below the lowest remaining priority cannot take a packet from a moved rule, and are now left out. So are those at that priority once all copies exist.
- A probe rule overwrote a foreign rule with its key. The check existed, but ran on a shortened listing that omitted such rules.
- Open vSwitch refused the copy of a rule with `packet_type`, because the codec wrote that field after those whose prerequisite it is. The move could never complete.

## Open: a full table after the upgrade (OUTAGE-80)

An upgrade with exactly full tables lost none of 36,000 frames, and resizes and releases worked. But the source could not add its probe rules, so its links stayed `PENDING`. After one link failure its 7 reservations
stayed `DOWN`, also after the repair, since their drop rules held the entries. Release 0.3.0 restored them within 3.5 s, and so did this one in 1 s with enough free entries.
Deleting drop rules for the static rules would restore a part of the reservations, but gives the packets of the others to foreign rules. That was not built; the upgrade has a step instead. The case of the source was ended later, without deleting a rule: see OUTAGE-80-static-rules-block-restoration.md.

## Probes that only one end loses ([MINOR-50](bugs/MINOR-50-one-end-loses-probes.md), since fixed)

A foreign rule for multicast above priority 60000 takes the probes of the neighbor, but not the returns of the switch's own. Only one end then reports a loss, which justifies no refusal, so a reserve gets `STALE_VIEW` for as long as the rule exists.

## Open: a new default rule in table 0 (MINOR-51)

The handoff rule and a foreign rule of priority 0 both exist until the next listing. Open vSwitch chose the handoff rule, so the foreign rule lost its packets for 4.2 and 5.9 s. A rule that exists before the owner's listing loses none.

## What held

| Scenario | Result |
|---|---|
| Upgrade with `NORMAL`, a foreign meter in the owned range and links of MTU 1504; then discovery, the move and a takeover | 0 of 48,000 frames lost; no foreign rule changed |
| Upgrade over VXLAN, GRE and Geneve links and a patch link, with one and two tags | 0 of 17,000 frames lost; all links verified |
| Swapped cables with and without carrier loss, a restart of all controllers meanwhile, a one-way black hole, 40 flaps, resizes and takeovers on a suspect link | No frame misdelivered; every state as documented |
| 20 steps of switch restarts into tables of 2 to 10 entries, takeovers, and deleted rules and meters, with six overlapping reservations | No frame misdelivered; every `INSTALLED` reservation delivered after each step |
