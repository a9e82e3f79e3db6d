# The map of the console

## Problem

The web page listed eight links and drew one path as text. An operator needs to see where a path runs and what a failure hit, in a network of 30,000 switches.
The inventory has no coordinates, and no structure below regions of 3,750 switches.

## Options

| Option | Result |
|---|---|
| Draw all switches with WebGL | Rejected on paper: 120,000 links are unreadable at any frame rate, the layout takes many seconds, and operators' remote desktops often have no GPU |
| Group by the prefixes of ids | Rejected: it fits only the generator's names |
| Groups from the controller | Not built: a new API and a cache on every controller, to save one download. That download is 22 MB and takes 0.4 to 0.7 s on loopback, so this is the next step for slow links or 100,000 switches |
| One level at a time, groups by the Louvain method in the page, drawn by Cytoscape.js | Chosen. Cytoscape is one ES module without dependencies, and needs only a 2D canvas. The Louvain packages need a bundler, so those 50 lines are our own |

## What the screenshots showed

- A force layout put the four aggregation switches of a pod on one line, so a path seemed to cross all of them. Rows by distance from the level's outside neighbors show
  the tiers, and are deterministic. Forces remain for the top level and for levels whose rows do not fit.
- A full mesh of regions is a tangle under forces, so a dense level is a circle.
- A path hid the failed link that it had left, since both join the same two regions. Failed links are curves.
- The Louvain method split a Clos region into about 40 groups, with overlapping labels, and opening it took 108 to 237 ms. Merging the smallest into their neighbors, down to 17, made it legible and took 46 to 112 ms.
- Cytoscape adds an inline style, which the content security policy refuses. It skips that if an element has the id of its style sheet.

## Timing

Headless Chromium without a GPU, 1440 by 900, one controller with 30,000 switches in its inventory, all on 3 cores of a busy host. Times run from a tap to the next frame,
for a descent to the switches in each of the 8 regions.

| Shape | First map, s | Region, ms | Lower level, ms | Back to the top, ms | Frame while panning, ms | Most nodes | Heap, MiB |
|---|---|---|---|---|---|---|---|
| Clos | 2.0 | 46 to 112 | 11 to 109 | 23 to 71 | 16.3 | 45 | 62 |
| Rings | 1.9 | 39 to 124 | 14 to 114 | 25 to 63 | 16.5 | 47 | 70 |
| Mesh | 1.5 | 38 to 111 | 19 to 124 | 27 to 52 | 16.4 | 63 | 68 |

A star, a chain of 20,000, 5,000 switches without links and 400 regions each took under 150 ms per level.
