# WRONG-240: a removal stopped paths that still worked

**Problem.** A removal promises make before break, but two mechanisms took a removed link for a dead one. Both were leads from reading; all six cases of `RemovalContinuityTest` failed.

| Mechanism | Trigger | Effect |
|---|---|---|
| A gate closes on a removed link whose source does not answer for 1 s | The ingress stalls during the move; or the removed switch is unreachable, has a released reservation, and a path in transit has a slow detour | The gate drops every path of the link |
| A record whose paths all cannot deliver is evicted | The detour's switch refuses a rule, at an undeclared limit | `DOWN` for as long as that table is full, although the old path worked |

**Invariant.** A removed link counts as forwarding until either end reports its port as down or absent. The view has that fact already, since the port becomes an access port.

| Option (compared by reasoning) | Verdict |
|---|---|
| A longer timeout before the gate | A move has no bound |
| No gate on a removed link with a carrier | A removed switch that is unreachable would keep its released bandwidth for ever |
| No gate while such a link has a path of an active reservation | Chosen. Released and `DOWN` reservations are stopped as before, once the others have left |
| Evict only if the old path holds an entry that the new one needs | That ends the move after a short outage, but breaks the promise. Unplugging the link has the same effect, at a time that the operator chooses |
| Count a removed link as dead unless a port is reported up | The ports have no state for a moment after the removal, which is when the refusal arrives |

**Cost.** A reservation whose detour is refused stays `COMMITTED` on the removed link, and `status` lists the refusing switch. An unreachable ingress keeps the old path booked, as on any link that is up.
