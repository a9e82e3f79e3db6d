# Meters of other writers

**Problem.** Meters have no cookie. Reconciliation took any unused meter with our flags and a rate in whole Mbit/s for an
orphan, and `ovs-ofctl add-meter br0 meter=1,kbps,band=type=drop,rate=10000` creates exactly that.

| Option | Result |
|---|---|
| Never delete an unused meter | Leaks one whenever an owner fails between a meter and its rule, until the table is full |
| Mark our meters in `burst_size` or in the rate | The burst has no meaning without its flag, and a marked rate is a wrong rate |
| Log the ids | A log entry per meter, on the path to `INSTALLED` |
| Take ids from `max_meters` downwards | One more request in each takeover, and still no boundary between ours and theirs |
| **Leave 1 to 100 to other writers** | Chosen. It covers the ids that people pick, and costs a small switch 100 meters |

A meter that 0.1.0 created below 101 is recognized by its rule, and deleted with it. If the owner fails between those two
deletions it stays, which can happen to at most 100 meters of a switch, once.

The [upgrade audit](promise-audit.md) showed that a drain under load is enough to leave such meters: 158 of 900 switches had extra meters or rules, and the
10 cases that were read had 1 to 3 extra meters. It is not fixed; the changelog names it.
