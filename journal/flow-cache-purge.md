# Purging the flow cache through OpenFlow

## Problem

The userspace datapath of Open vSwitch 3.1.0 finds the cached flow to modify by a packet lookup. If a newer flow covers the key of an older one, the older one keeps its actions for as long as it has traffic ([SECURITY-610](bugs/SECURITY-610-stale-cached-flows.md)).
A deletion goes by the flow's id, and is correct. A revalidation deletes a flow, instead of modifying it, if the tables now examine a bit that the flow wildcards.

## Options

| Option | Result |
|---|---|
| A constant mask: each ingress rule reads both addresses | **Unsound.** The flow of one VLAN tag still covers that of two, since Open vSwitch clears the mask of an absent tag; the datapath listed both. Another writer's rule can add fields too |
| Each version of a rule reads another bit | Not built. It would delete only the changed flows. But a deletion exposes an older rule, whose bit is not new, and every bit in use is another mask that each lookup searches |
| A temporary rule above the changed match reads a new bit | Not built. Its flows keep that bit, so it needs a complete purge before the bits repeat, and a second search of table 0. It is the next thing to try |
| Refuse such switches | They are Debian's default |
| **One rule that matches nothing, and examines another bit of `pkt_mark` after each change** | Chosen. It covers every kind of rule, changes no reservation's rule, and costs nothing between changes |

[WRONG-55](bugs/WRONG-55-overlapping-cached-flows.md) had concluded that OpenFlow cannot purge the cache, which was wrong.

## Measurements

One bridge of 3.1.0 without a controller, 1,000 ingress rules, 10,000 address pairs, and 30,000 packets at up to 10,000 per second through veth devices with default buffers. The variants alternated, three times, on four cores that a simulation and a build shared.

| Variant | Cached flows | Delivered | CPU of the daemon per delivered packet, µs |
|---|---|---|---|
| No change of rules | 1,000 | 30,000; 30,000; 30,000 | 23; 36; 27 |
| Constant mask | 10,000 | 30,000; 29,968; 30,000 | 27; 28; 31 |
| 2 purges | 1,000 | 28,982; 29,256; 29,432 | 38; 32; 32 |
| 12 to 15 purges | up to 1,000 | 18,735; 23,000; 23,342 | 98; 83; 86 |

Each purge costs one upcall per active flow. Here those were slower than the sender, so **unrelated reservations lost 280 to 940 packets per purge**. That is the price of never delivering to the wrong customer, and the reason to limit purges to the switches that need them.

## Which switches

- **Version.** The history of Open vSwitch has the fix, "dpif-netdev: Fix dpif_netdev_flow_put", in 2.17.8, 3.0.5, 3.1.3, 3.2.1 and 3.3. Only 3.1.0 was run here, and earlier 3.5.0.
- **Datapath.** The kernel datapath does not use that code. The description does not name the datapath, but the meter features do: one band in the kernel, eight in userspace. A switch that gives no answer is purged.
- **Changes.** Those of ingress rules, gates and static rules, the repair of a lost transit rule, and a takeover. A new label has no cached flow, so ordinary paths purge no transit switch.

## Details

- The old rule is deleted and the next one added in one write, so a full table accepts it. A confirmation waits for a revalidation behind that.
- At most 8 purges await their revalidation, so the 31 bits never repeat within the life of a flow.
- A lookup that finds a gate skips the purge rule, which has the same priority. Gates on these switches therefore read the last bit themselves.
- A table that refuses the rule gets no purges, and `status` reports the refusal. Blocking its confirmations would also block the releases that free an entry.
- A revalidation between a change and its purge can still modify the wrong flow, until the next round. No reply falls into that time.
