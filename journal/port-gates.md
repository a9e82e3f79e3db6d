# Port gates

**Problem.** Only the ingress's confirmation frees an old path, and a dead ingress confirms nothing. Release 0.3.0 had the next switch delete the path's own first-hop rule, and
then truncated the path to its first link. With shared segments there is no such rule: deleting it would stop every other path that uses it. This was known from the design, before any test failed.

| Option | Verdict |
|---|---|
| Keep the bandwidth until the ingress returns or is removed | Rejected. One dead access switch would hold core bandwidth for days, and its removal would still need a way to stop it |
| A first hop per reservation | Rejected. It gives back one rule per path, on the switches next to the busiest ingresses |
| One drop rule per link, at the neighbor | Chosen. It stops all labelled traffic of the link, so it is only allowed where the link carries nothing: down or removed |

The price is a regression: an unreachable ingress whose link is *up* now keeps all its released bandwidth, where 0.3.0 freed all but the first link after about 5 s.

## Choices

- **Remove the path, or truncate it?** Truncation would have kept the meaning of "no paths" (the ingress has stopped), but every user of segment paths would have had to handle a path without an end.
  Removal shares its code with a confirmation. In return, a leg that loses its last path gets the confirmed revision 0, and only its current revision may then be confirmed.
  Without the second rule, a delayed confirmation of an old revision made a release answer `confirmed: true`. That was found by reading.
- **When to close.** A gate for each retired path on a down link would cost up to three decisions per flap, and a drop rule per reservation at a working ingress, in the middle of its restoration.
  So the ingress must also not answer, for 1 s. The leader counts retired paths per first link, and polls only those. A gate stays closed until the ingress reports, so flaps behind it cost nothing.
- **A gated link has two states.** For existing paths it is down. For searches it is uncertain, or a request just after the switch's return would get a final `NO_PATH`.
- **The entry is booked statically,** one per link. Booking it at the closing would deadlock on a full neighbor, whose entries only that gate can free.
- **Removal.** Earlier releases freed the paths of a removed switch in the same decision, and reused the slots. Their logs must replay alike, so a new removal carries a flag.
  If the neighbor is removed too, nobody can confirm its gate, and the next link stands in. A gate of a removed link blocks the next link on that port until its probe returns.
- **No gate on a miscabled link.** It counts as down, but its packets arrive at another port. The first version missed that; it was found by reading.

## Measurements

Three controllers and the emulator on three shared cores. One source with links of 100 reservations each is powered off and on; three runs.

| Reservations | All links free after the failure | All installed after the return | `remove-switch` |
|---|---|---|---|
| 10, on 1 link | 1.04 to 1.23 s | 1.41 to 1.72 s | 1.15 s |
| 4,000, on 40 links | 1.29 to 1.37 s | 2.15 to 2.42 s | 1.37 s |

The times start when the fault command has returned. Release 0.3.0 took 4.8 s in the first case, and kept the first link. Its data directory with those truncations opened, and all 10 reservations were installed again.

## Tests

`BookedForwarding` follows every ingress rule after each switch command, and requires that its reservation books each link that the packets pass. The existing capacity check would notice a leak only on a full link.
Sixty seeds with isolated ingresses closed 101 gates on per-hop paths, and forty closed 62 with segments, without a violation.

- The first version of that fault cut one link for 1 to 3.5 s, and closed 3 gates in 8 seeds. With the other links unreachable, restoration waits 1.5 s before it retires the path. It now cuts most links, for longer.
- A seeded bug that reports the gate before the ingress rule is dropped survived a test with one slow rule: the evidence of the flow cache queues behind that very command. It takes a backlog of rules to show it.

**Open.** A restarted neighbor that refuses its gate, and later accepts a shared rule before the gate's retry, would pass freed traffic until that retry. The gate's entry is booked, so only another writer can cause that.

## As built at commit 9f978fd3

### Port gates

A switch that does not answer cannot confirm that it has left a path, and the path's rules on other switches may be shared. A *gate* stops such paths:
a rule of priority 65535 at the neighbor, which drops all MPLS packets of that link. Probes still pass.

| State | Begins when | Effect |
|---|---|---|
| Closing | A retired path starts on a link that is down or removed, and its ingress has not answered for 1 s | The neighbor writes the gate. The ingress turns each ingress rule that outputs on the link into a drop rule |
| Closed | The neighbor has confirmed the gate | Frees each retired path that starts on the link, also those that are retired later |
| Opening | The ingress has confirmed its drop rules | Frees those paths too. The neighbor deletes the gate |
| Open | The neighbor has confirmed that | The link is usable again |

Each state is a decision in the log. A confirmation names the decision that it answers, and waits for the [flow cache](revalidation-evidence.md#flow-caches). A restarted neighbor gets its gates before any rule of a path, and the port has no segment entry while its gate is missing.
Until the gate is open, reservations treat both directions of the link as down, and a request that needs it gets `STALE_VIEW`.

No gate closes on a link that is up or miscabled, nor on a removed one that has a carrier and a path of an active reservation. So **an unreachable ingress with such links keeps its released bandwidth booked**, and its traffic flowing, until it returns or is removed.
If the neighbor is removed too, the next link of the path gets the gate.
