# Topology import: stated values, omitted values, and parsers

## Problem

Release 0.1.0 changed data silently. An omitted `delay_us` became 0 through the API and 1,000 through `topology load`.
`LinkSpeed "34"`, `capacityMbps` and `bw` became 10,000 Mbit/s. All 216 links of the Topology Zoo's Ntt graph state their speed only
as a SONET level in `LinkLabel`, and 5 links of Uninett2011 as a range; 51 of these are far below the default that they got.

## Omitted values

| Option | Result |
|---|---|
| The CLI fills omitted fields from a read of the inventory | Loses a concurrent change, and leaves HTTP users with the fault |
| A field mask | Every client would have to send it, and the default would stay wrong |
| `optional` fields that the controller completes from the inventory on which the change is based (chosen) | Atomic. gRPC stubs of 0.1.0 do not send a zero, so they can no longer set one |

The CLI still reads the inventory, because only it can tell which edges without ports are stored links and which dpids and ports are unused.

## Stated values

Refusing every unknown key would reject all real files (`LinkNote`, `ecmp_fwd`, `weight`). Reading `bw` as Mbit/s, as Mininet does, is a guess.
So a value is read if its unit is in the key or the value, and refused if the key contains a word such as `bandwidth` while the link has no
value that can be read.

NetworkX writes an undirected edge from the end that comes first among its nodes: `add_edge("b", "a", source_port=5)` is written with the source `a`.
Nothing in the file records the original order. Refusing all undirected files with ports would reject the project's own format, so the importer
refuses only those that have NetworkX's formatting and edge order. A file that another tool reformatted afterwards is not recognized.

## A library for GML and GraphML

jgrapht-io 1.5.3, with its event-driven importers and no schema validation, counted the nodes and edges of five Topology Zoo files correctly. It failed on these:

| File | Result |
|---|---|
| GML from NetworkX with `delay_us 1.E-05` | Read as `delay_us = 1.0` and `E = -5`, without an error |
| GML from NetworkX with `directed 1` | The flag is not reported, so each link would be counted twice |
| GML with `S&#252;d`; with string ids | Not decoded; refused |
| GraphML with a byte order mark | Refused: "Content is not allowed in prolog" |
| GraphML from NetworkX in ISO-8859-1 | Non-ASCII characters replaced, without an error |
| GraphML with a key default and `edgedefault` | One importer omits the default, and the other the direction. Neither reports an edge's own `directed` |

It also gives no position for an element, which error messages need. The parsers therefore stay: GraphML on the JDK's StAX, and GML on a small
tokenizer. Commons Text now decodes GML's entities.

## As built at commit 9f978fd3

### Attributes and defaults

Attribute names ignore case and punctuation, so `capacityMbps` is `capacity_mbps`. Null, blank and NaN values count as absent.
A value under one of the keys below, or a similar one, is read or refused, and never replaced by a default. Other attributes are ignored.
In JSON and GML, NetworkX's graph attributes `node_default` and `edge_default` apply.

| Node attribute | Meaning | If absent from a new switch |
|---|---|---|
| `id` | The switch id used by the API | Error |
| `dpid` or `datapath_id` | Decimal, `0x10`, `0000000000000010` or `00:00:00:00:00:00:00:10`. A string that may be either decimal or hexadecimal, such as `"1000000000000009"`, is refused, but is decimal in NetworkX's GML, which quotes large numbers | Its dpid before its removal, else the lowest one that no switch ever had |
| `region` | The region of the controllers that should own the switch. Two spellings of one name, such as `Denver` and `denver`, are refused | Switches are split evenly over the regions, from west to east |
| `longitude` and `latitude`, or `pos: [longitude, latitude]` | Degrees, checked only if a delay or region is derived from them. `pos` counts as a drawing layout, and is ignored, if all values are within [-1, 1] or any is no valid degree | |
| `label` or `name`, `role` | Copied by `convert`. Labels may repeat, so they are never used as ids. | |

| Link attribute | Meaning | If absent from a new link |
|---|---|---|
| `source`, `target` | Node ids | Error |
| `source_port`, `target_port` | OpenFlow port numbers, from 1; also `src_port` and `dst_port`, or `port1` and `port2` | The switch's lowest unused port, in file order |
| `source_switch` or `node1` | The id or label of the end that `source_port` belongs to | `source` |
| `capacity_mbps` | The bandwidth that may be booked: 0 to 10^9, rounded down | One of the keys below, else 10,000 |
| `delay_us` | 0 to 10^7, rounded up | One of the keys below, else 5 us per km of great-circle distance, else 1,000 |

| Other keys | Examples | Notes |
|---|---|---|
| `capacity`, `bandwidth`, `bw`, `speed`, `rate`, `throughput` | `speed_gbps: 10`, `bw: "100 Mbps"` | The unit is part of the key or of the value |
| The Topology Zoo's | `LinkSpeedRaw` in bit/s, `LinkSpeed` with `LinkSpeedUnits`, `LinkLabel: "OC-48"`, `LinkType: "T3"` | A range, such as `2-34 Mbit/s`, gives its lower end |
| `label`, `name` | `label: "uplink, 100 Mbps"` | Free text, also `LinkLabel` and `LinkType`, gives a capacity only to a new link that states none. Of several rates, in one text such as `50/500 Mbps` or in several, the lowest counts, and `GB/s` counts as bits. Ambiguous text, such as `5G backhaul`, `10 000 Mbps` or `100 Mbps down, 20 up`, is refused there |
| `delay`, `latency` | `delay_ms: 20`, `delay: "5ms"` | |
| `dist`, `distance`, `length` | `dist: 63` in km, `length_km: 63` | 5 us per km |

A value without a unit, such as `bw: 10`, is refused unless `--capacity-unit`, `--delay-unit` or `--distance-unit` names one. So is a similar key that is not read, such as `max_bandwidth` or `rtt_ms`,
unless the link also has a key that is.

Self-loops are omitted. In a directed graph, an edge and its reverse become one link with the lower capacity and
the higher delay, unless they state different ports for one switch. Among parallel edges, those with equal values are paired first.
An edge without a reverse becomes bidirectional.
With `"multigraph": false`, repeated edges between the same ports are merged in the same way.

NetworkX and igraph may swap the ends of an undirected edge when they write a file, without swapping the ports, and NetworkX's `to_directed` copies
the ports to the reverse edge unchanged. Such a file is refused where that would matter. Add `source_switch` to its edges, or pass
`--ports-as-written` to `load` or `convert`. NetworkX's GML files number the nodes, and those numbers become the switch ids.

Real switches need explicit dpids and ports.

### Load

`topology load` adds a file to the cluster's inventory atomically, and removes nothing. A stored switch or link keeps every value that the
file omits, and a link may name stored switches that the file does not list. Edges without ports stand for the stored links between their
switches: by their values if the file changes none, and otherwise in order. A file that lists only some of those, or changes one and adds another, must state ports.

```console
$ cat change.json
{"links": [{"source": "a", "target": "b", "capacity_mbps": 40000}]}
$ bin/netquorum topology load change.json --dry-run
switches: 0, links: 1, regions: 0
ELEMENT  FIELD          OLD     NEW
a:1      capacity_mbps  100000  40000
switches added: 0, links added: 0, values changed: 1
dry run: the inventory is unchanged
```

`--dry-run` also reports the refusal that the load would get, such as for a capacity below the link's bookings. `topology export FILE` writes the whole inventory as a file that `load` reads.
