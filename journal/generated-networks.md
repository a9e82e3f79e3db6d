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
