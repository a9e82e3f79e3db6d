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
