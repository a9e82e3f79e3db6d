# Work that grew with the size of a failure

Three controllers on 5 cores with 1,300,000 reservations lost a spine with 430,000 paths. Flight recordings of the leader showed two costs that the reference size hides.

| Cause | Share | Fix |
|---|---|---|
| To close the gate of a link, admission visited all its paths to find those that start on it. The leader repeats that request every 100 ms for each link of the failed switch, and applying it visited them again | 59% of the admission thread, 6% of the state thread | Those paths belong to records with an endpoint at the link's source: 577 here. The smaller of the two indexes is used |
| The rule audit chose its number of pages by one pass over all rules per doubling: 9 passes over 85,000 rules | 400 of the 560 ms for which one audit blocked the switch thread, which made the view stale without a fault | One pass into 4,096 counters, which are then folded |

The audit still collects a switch's rules in one task, which takes 160 ms for 85,000 rules, and attaching a table of that size takes 600 ms. The busiest ingress of the national workload has 25,000.

Neither fix was timed afterwards. Before them, that cluster restored 3,000 paths/s with all its cores busy.
