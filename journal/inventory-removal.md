# Removing links and switches

**Problem.** Only the ingress switch's confirmation frees a booking, so a switch that never returned kept its bandwidth
for ever, and `status` listed its links as unreachable for ever. A timeout is no answer: a switch without a controller
still forwards, and nothing but the operator can say that it is gone.

**Indexes stay.** Records, view reports, the routing index and ownership all use dense indexes, and the view addresses a
port by its position among the switch's links. Compacting them would touch every package and break peers whose inventory
lags. A removed element therefore keeps its index and gets a flag, at about 40 bytes per link. It gets the same index back, and
with it the switch's epoch and the link's label cursor.

| Question | Options | Choice |
|---|---|---|
| Where a removed link is excluded from paths | Report it `DOWN` in the view, which needs no other change; or in the inventory | The inventory. The view lags it by a tick, so a request just after the link's return would get a wrong `NO_PATH` |
| A removed switch that connects | Treat it as unknown, which leaves its rules; or keep it owned | It stays owned. Its expected rules are none, so the ordinary reconciliation deletes them, with no new data-plane code |
| Reservations that end at it | `DOWN`, released, or refuse | Refuse, and release on request. `DOWN` would keep records that name a switch that does not exist |
| Its ingress rules, if it never connects | Keep the first hop's label reserved; or continue the label cursor | Continue the cursor, also for another link on the port at either end. The next hop has no rule for the old labels |
| A `dpid` under a new id | Rename the index; or a new index | Refused. A new index would restart the epoch below the switch's generation, and a renamed one would confuse watchers |
| Log command | New fields of the inventory chunk; or a new kind | A new kind with the same chunk. Version 0.1.0 would ignore the fields and diverge; it stops at an unknown kind |

A stale label can be allocated again only on a link whose 524,272 labels have wrapped, and only while the switch is
back in the inventory and reports its ports. Its owner has fenced it by then, and is deleting the stale rule.
Until then, its old traffic would follow the new path. A review left this open. Holding the labels needs replicated state that
only the switch's return frees, which is the leak that removal exists to end. Reporting ports only after the reconciliation
would delay the view in every failover. It was [closed later](bugs/MINOR-9-stale-link-labels.md).

Removal made four statements false that relied on a growing inventory. Each needed a change:

- A watch compared links by their position in the scope. It now compares by link, which also corrects a watch of a region
  whose membership changes.
- A replica that knew both endpoints refused an `egress_port` on a link without a read barrier. It may be behind a removal.
- An owner read trusted the local mapping from id to index. Inventory changes now count as touching every ownership key, and
  a removal is acknowledged once both classes' write quorums hold it.
- The page token of `ListLinks` is an offset, so it counts removed links.

A later review found two more, each with a failing test:

- Endpoints that were valid once stay valid. The retry of a reserve that had taken effect got `INVALID_ARGUMENT` after the removal of
  its switch, which denies that effect (P1). It now gets `OUTCOME_UNKNOWN`, as after any other release.
- "No such switch" depends on no log entry. It revealed a removal that the write quorum did not hold yet, so a later read with a
  small R could show the switch again. Reserves and `ListLinks` now hold that refusal until the removal is visible.

`RemovalTest` expected no problem in `status` after a removal, which held only until the next port check. The manual promises that
problem, so the test was wrong. The review found its replacement as strict: it demands exactly that problem on exactly one
controller, and a controller that is not ready always adds another.
