# Calibrating the generated network

The reference network should have about 7.5 switches per path, and one spine should carry 8,000 to 20,000 of 200,000
reservations. `PathSearchBenchmark` prints both, for requests of 10 to 1,000 Mbit/s with Zipf 0.99 endpoints.

| Network | Accepted | Switches per path | Paths through the 1st, 16th and 32nd busiest switch |
|---|---|---|---|
| clos, 16 region pairs linked (seed 1) | 159,748 | 7.23 | 28,083; 11,584; 5,091 |
| **clos, all 28 pairs linked, more pods** (seed 7) | 159,281 | 7.62 | 24,417; 8,839; 4,875 |
| rings (seed 7) | 177,475 | 11.94 | 28,696; 10,175; 6,331 |
| mesh (seed 7) | 168,053 | 9.41 | 17,719; 10,027; 6,273 |

Minimum-delay routing sends all transit traffic through the one best spine of a region, so the backbone became a full mesh.
That helped less than expected: the median spine is in range, but the busiest is still above it. The 20% refused on clos are
mostly requests of the hottest endpoints, which alone ask for several times their 1.6 Tbit/s of uplinks.

## As built at commit 9f978fd3

### Generate

```console
$ bin/netquorum topology generate network.json --switches 30000 --regions 8 --shape clos --seed 1
switches: 30000, links: 120000, regions: 8
```

These are the default options, and the same options always give the same file. The regions are the first `--regions` of
seattle, los-angeles, denver, dallas, chicago, atlanta, miami and new-york. Each has up to four spines, linked to all
other spines at 1.6 Tbit/s, and metro areas of about 240 switches. Edge links carry 400 or 800 Gbit/s. There are four
links per switch, except in very small networks. A node's `role` is `spine`, `metro`, `aggregation` or `edge`.

| `--shape` | Inside a metro area |
|---|---|
| `clos` | Edge switches have four uplinks, most of them to the aggregation switches of a pod. |
| `rings` | Rings of 16 to 48 switches between two metro switches, with parallel fibers and express links. |
| `mesh` | Each switch links to nearby ones, with some parallel links and links between metro areas. |
