# The order of restorations across shares, and failed searches

Both problems were found by reading the code. Neither change has been timed on a cluster.

## Order across shares

Each controller sorted only its own share by priority. A controller that learns of a failure first therefore books the
detours for its low priorities, and a high priority in another share must preempt them: the result is right, but costs a
further commit and the rule changes of the victims.

| Option | Assessment |
|---|---|
| Leave it to preemption | Still the guarantee, but it moves and then breaks the same reservation |
| Sort the leader's queue | Orders only the proposals that have already arrived |
| Delay a priority while a higher one is broken in any share | Chosen. Every controller already marks the records of all shares on a failed link, and applies all decisions, so it needs no message |

The lower priority pays about one commit for each higher one. A share that stalls must not stop the others, so a priority
without a decision for 300 ms is skipped, and a record that is broken only by damped links delays nobody. While all
reservations have one priority, no record is read. `PreemptionTest` withholds the proposals of one controller to show both.

## Failed searches

Each reservation behind a cut had its own failed search, at every retry.

| Option | Assessment |
|---|---|
| Remember the result by endpoints | Few reservations share both ends, and each change of a link or booking invalidates it |
| Remember the switches that no usable link leaves | Chosen. A query tests the links of the cut with its own states, exclusions and bandwidth, so an entry needs no invalidation |

In `CutCacheTest`, 50,000 queries across one cut cost 2 searches and one traversal. 40,000 random queries with changing
states return the paths of an uncached search. A failure that only the delay bound causes has no cut, and costs one more search.

Not saved: behind a cut of *full* links, each reservation still searches for its `down_reason`, since that depends on its
delay bound, and each retry for its blocking links.
