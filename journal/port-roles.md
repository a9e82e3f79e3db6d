# The role of a port

**Problem.** A gate stops a source by the port at which its cable ended, and nothing tied a port's next role to the end of the previous one
([SECURITY-613](bugs/SECURITY-613-recabled-source.md), [SECURITY-614](bugs/SECURITY-614-port-of-removed-link.md), [WRONG-622](bugs/WRONG-622-gate-of-removed-switch.md)).

**Invariants.**

1. A guarded link port accepts label stacks only while its peer is verified, or a path is booked on the link and no probe contradicts the inventory.
2. A link is not verified while its source has an ingress rule that outputs on it without a booking.
3. The port of a removed link gets a link or a service only when no path is booked on that link. A service also waits until the link's source has left its gate.

| Option for 1 (compared by reasoning) | Result |
|---|---|
| The gate follows the source's port to its next link | Misses swapped cables, and a gate that the next link of the old port has opened |
| Close a gate on each new link of a silent source | The port accepts labels between the two decisions |
| Every port waits for its verification | Two more rule changes for each flap of each link, and a further round trip at every start |
| **Only guarded ports wait** | Chosen. Freed paths start with a label of the switch that has or had the gate, and such a switch has a gate or a removed link |

Nothing is logged, so this needs no cluster version. An owner of release 0.4.0 writes the plain segment entry again.

- **The entry becomes a drop rule, and is not deleted.** Segment labels and binding labels share a range, so a stack without an entry could match a binding rule. The drop rule also keeps the entry in a full table.
- **The entry precedes the verification.** The source's owner may already hold the confirmations of the shared rules, so nothing else would make a new path wait for the entry.
  The prober therefore asks for the entry when its probe returns, and reports `VERIFIED` when a repeated probe returns after that.
- **A removal must not unblock a port.** The first version failed a test: the entry of a removed link stays for a grace period of 1 s, and had its forwarding form again.

**Cost.** A guarded link takes one rule change at each end when it fails and its paths have left, and one more, with a further probe, when it returns. Other links take none.

**What remains.** A swap without a loss of carrier is found by the next probe, within a minute. Invariant 2 waits for the deletion's barrier, not for the source's flow cache.
The former port of a gated link drops packets with several labels until the removed source returns, or the port gets a link.
