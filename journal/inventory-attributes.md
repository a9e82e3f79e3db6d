# The inventory's graph and its attributes

**Problem.** Every inventory change rebuilt the inventory, the bookings and the routing index, and made each controller scan its share of the reservations. Table limits change often, and drains will.

**Decision.** An `Inventory` is a graph and two tables of attributes. A change of attributes alone shares the graph and the array of link bookings, keeps the graph revision, and calls no listener.
The tables are paged and copied on write. Changes still have one `base_revision`, so their order and fences are as before.

| One changed switch of 100,000, with 400,000 links | Inventory and bookings, three runs on a busy machine |
|---|---|
| Its region, which is part of the graph | 115 to 237 ms, and then the routing index and the scans |
| Its `max_rules` | 2 to 13 µs |

Inventory checks now look only at the listed elements, and find reservations through the indexes.

- **The graph revision is in the snapshot.** Deriving it from the revision at a load would differ from the one under which the routing index is cached, and no listener would rebuild that index.
- **Clearing.** An omitted value is kept, JSON `null` already means omitted, and 0 is a valid lag and limit. Negative sentinels would not work for lists. So `clear` names the attributes to unset.
- **Access ports merge by port, risk groups are replaced.** A file that lists one port must not silently remove the capacity of the others.

## Lists in files

`topology convert` on 38 hand-written files found four silent misreads. All came from the parsers' flat fields, in which a list is several keys.

| File | Result | Now |
|---|---|---|
| A list in `node_default` or `edge_default` | Applied key by key: `["own"]` under the default `["x", "y"]` became `own, y`, and a GML default kept only its first element | An element takes or leaves the whole list |
| A GML access port without a capacity, before a complete one | The second overwrote the first | A repeated name starts the next element, so the first is refused |
| `['a', 'b']` as text, which is how Python users get a list into GraphML | The risk groups `['a'` and `'b']` | Refused. Parsing it would need Python's and JSON's quoting |
| `access_port`, `max_rule`, `flow_cache_lag`, `risk_group` | Ignored, so the limit stayed unset | Refused, like the keys that resemble a capacity |
