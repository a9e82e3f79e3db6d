# Rebalancing by rules, not only by switches

## Problem

Three controllers with 1,300,000 reservations on 3,000 connected switches, and 100,000 unconnected switches in the inventory, never settled after a restart. The log of the leader repeated every 10 s:
515 switches moved to one controller, a second later 515 more, and then all of them moved back. Each return took 3 to 6 s, with a stale view.

Rebalancing moved 0.5% of all switches per second. Here those had 220,000 ingress rules, about 4 s of a switch thread. The receiver fell behind, lost its switches, recovered, and was again the emptiest.
The unconnected switches exaggerate the rate. But rebalancing also starts at the lowest index whatever a switch holds, and one ingress of the national size has 25,000 rules.

## Options

- **Wait until the receiver has reconciled.** That needs a new field in the reports, and does not bound the first step.
- **Bound the ingress rules of a round** (chosen). The leader has their counts in its index. 10,000 take about 0.2 s. Larger switches are skipped while smaller ones can restore the balance, and otherwise move alone.

Transit rules are not counted, since segments share them.
