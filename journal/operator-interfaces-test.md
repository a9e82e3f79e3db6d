# An independent test of the operator's interfaces

Scripts used a local TLS cluster of three controllers and 24 emulated switches. Names of switches, regions, tokens and reservations contained markup, quotes and `__proto__`.

| Mechanism | Method | Result |
|---|---|---|
| Web page | Headless Chromium, with tokens of an operator, of `default` and of a named tenant | All text stayed text, and no token saw another tenant's ids. [WRONG-422](bugs/WRONG-422-console-misreads-tenant-status.md) |
| Simulation | 15 predictions against the failures of switches, links and risk groups, with drains, priorities and full links | [WRONG-421](bugs/WRONG-421-simulation-ignores-standby-paths.md) |
| Usage | 24 readers during a kill, two restarts, a pause, a partition and a link failure | All 4,965 rates were within 10% of the offered rate, and at most 500 ms old |
| Tenants | A preemption across tenants, then events, status, metrics, usage and filters; a tenant that is created again | [WRONG-420](bugs/WRONG-420-tenant-inherits-outcomes.md), and no other leak |
| OpenAPI | A validator, and 1,683 calls of all 34 operations against schemas that allow no further fields | No difference |
| gRPC health and reflection | Every service's descriptors, and a watch during a partition | Right. `NOT_SERVING` came within 1 s. Reflection has no `v1alpha` |
| Examples | All three, with a valid and an unknown switch | Right, and no reservation remained |

Not tested: usage on Open vSwitch, simulations under load or with full tables, and the map of a large network.
