# Fewer batches when the majority is distant

**Problem.** At 900 writes/s, the consensus threads of 16 controllers took 4.7 cores, three times as much as at 20,000 writes/s. With an interval of 1 ms nearly every decision
was a batch of its own, and a batch costs about 85 messages, since each of 8 relays tells 7 others. A profile was flat: parsing 11%, the view for the state thread 9%, sends 9%, wake-ups 8%.
So the cost follows the number of messages.

A relay also waited a third of the interval for its members, which is less than the round trip inside a region, so it sent its own acknowledgement and its member's separately.

The consensus simulator: 16 controllers in 8 regions on a line, the leader at one end, one write per millisecond for 1 s, virtual time. Each row adds to the one above.

| Change | Batches | Messages | Mean write, ms |
|---|---|---|---|
| None | 983 | 85,671 | 43.7 |
| The interval is an eighth of the round trip to a majority, at most 3 ms | 329 | 35,471 | 44.4 |
| A relay with one member waits half of the interval | 329 | 30,669 | 44.5 |

A cluster in one region and one of 48 members keep their intervals. Proposals keep the short interval, since a proposal is one message, not 85.

Each delivery to the state thread also built the list of forked and duplicated peers, with three streams over all 255 ids. That was 4% of the thread; two bit sets now name the few peers to look at.

**Rejected by reasoning.** A relay could omit acknowledgements for entries that it already knows to be visible. But an entry reaches it from the leader before any acknowledgement does, so that almost never holds.

**Not kept.** Half of the interval for all relays. With 48 members that changes a wait that was [measured on separate machines](commit-latency.md). It also made `oneElectionFollowsAnEvenSplitWhoseConnectionsReturnOneByOne` need two elections in one of its five splits, so that test depends on timing.
