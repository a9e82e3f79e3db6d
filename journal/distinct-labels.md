# Labels that differ between links

**Problem.** Every link started at label 16. After a swap of two cables, the first path of one link matched the rule of the first path of the other, and its packets left at another customer's port.
Probes cannot prevent that: the old rules forward from the moment that the carrier returns, and a swap at an optical switch drops no carrier.

| Option | Why not |
|---|---|
| A drop rule on each port that loses its carrier | Needs a connected owner and a carrier loss, and costs 40,000 rule changes/s in a storm |
| The link's identity in the Ethernet addresses, or in a further label | Customers' addresses are carried unchanged, and a label needs MTU |
| One cursor for the whole network | At 20,000 writes/s and 6.5 hops it wraps in 4 s. A restore relies on long cycles to skip lost labels |
| A start of its own for each link | Chance only: two links with `n` and `m` consecutive labels overlap with a probability of `(n + m) / 2^19` |
| **That start, and skip labels that any link uses** | Chosen. Exact while half of the labels are free, and chance beyond |

Skipping stops at half, because the distance to the next free label grows without bound as the labels fill, and the cycles shrink with it. The reference network has 1.5 million hops and 2^19 labels, so no rule could make
them all distinct. Labels that are distinct among the links of one switch would be possible there, and would cover the most likely swap; that is not built.

**What failed.** The first version changed only the leader's choice. A link whose remaining labels were all used by others could not wrap, since a first cycle ended only with its last label. It fell back to shared labels:
10,875 of 262,135 in `DistinctLabelsTest`, which took 44 s for the futile searches. Now a label behind the cursor ends the cycle. Counts in pages that were allocated on first use broke the test that applying a decision allocates nothing
(240,680 bytes for 200,000 decisions), so they are one array of 512 KiB.

**Real packets.** `CablingTest` swaps two cables of Open vSwitch at a patch panel, without a carrier loss, under two reservations between the same switches. Of at least 50 frames of each, no host received any.

## As built at commit 9f978fd3

### Swapped cables

Until the controllers react, the old rules forward onto a swapped cable. **A new rule gets a label that no other switch or link uses**, so a wrong switch drops those packets.
This needs no controller and no carrier loss. What remains:

| Case | Exposure |
|---|---|
| Two cables that end at the same switch are swapped | Segments still reach their own egress, but over a link on which they are not booked |
| More than 262,134 [service labels](shared-labels.md#labels) are in use | Switches share them. A misdelivery also needs a repeated segment label |
| More than 262,136 labels of per-hop paths are in use, which is about 40,000 such paths | Links share labels. A path is misdelivered with a probability of about `n` / 524,272 if the other link has `n` paths |
| Paths that release 0.3.0 or earlier created | They keep their labels, which are likely equal, until they move |
| A link's cable is plugged into a host, or a host into a link's port | The host receives labelled packets, or can send them |

Each lasts until the paths have moved. That starts at the carrier loss, or without one at the next probe.
