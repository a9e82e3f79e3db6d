# Repairing conflicts on the leader

The overlay described here has been replaced; see [admission-thread.md](admission-thread.md).

## Problem

Over the WAN the commit p99 was twice the p50, and on the mesh 83 of 695,000 writes timed out
([wan-measurements.md](wan-measurements.md)). The guess was that over 1% of the writes lose a race for a link. `writes_total` and
`write_retries_total` were added to count that.

Setup: 8 controllers with `wan.json` on 14 cores of one machine (client compiler, serial collector), 3,000 switches (seed 7), 20,000
reservations, `bench --rate 3000 --bandwidth-mbps 9000`, which refuses 2 to 4% of the writes. Each build ran twice for 10 s in one
cluster, the builds alternating by shape. The other cores were overloaded, so memory and disk were shared. Latencies are in ms.

| | Clos, before | Clos, repair | Mesh, before | Mesh, repair |
|---|---|---|---|---|
| Writes with several attempts, of about 32,700 | 1,221; 1,289 | 1; 0 | 1,209; 1,248 | 0; 1 |
| With 4 or more | 123; 115 | 0 | 170; 184 | 0 |
| No candidate fitted | 1,147; 1,189 | 0 | 1,543; 1,620 | 0 |
| The refusal's proof failed | 354; 367 | 0 | 200; 204 | 0 |
| A resize no longer fitted its path | 239; 258 | 0 | 212; 231 | 0 |
| Repairs by the leader | | 1,190; 1,134 | | 1,174; 1,161 |
| Commit p50 | 58; 58 | 60; 57 | 60; 61 | 57; 56 |
| Commit p99 | 138; 129 | 95; 86 | 153; 138 | 84; 86 |
| Installed p99 | 233; 226 | 199; 179 | 233; 233 | 186; 179 |
| Refusal p99 | 322; 304 | 96; 89 | 464; 612 | 95; 83 |

So 4% of the writes lost a race, and a loser lost the next one with a probability of 27 to 32%. That tail is the probable cause of the mesh's
timeouts, but none occurred at this rate. Wrong guess: that the fixed 100 ms delays matter. They apply only to a stale view and to the path
limit, and neither occurred in these runs. They stay.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Wider margins for the alternative path | Tried earlier, with no gain. It cannot help when a whole cut is nearly full. |
| Search in the state machine | Link state is not replicated, and every replica would pay for the search. |
| The leader proposes again when it applies a conflict | Saves the trip to the origin, but not the second commit. |
| Track only the bookings of ordered entries | Paths would fit, but a proof fails when a retirement ahead of it frees a link: 10 to 20% of the conflicts. |
| Run the state machine's own rules on an overlay of records and bookings | Chosen. No rule is written twice. |

The overlay undoes each prediction when its entry is applied, so an error lasts for one commit. It ignores tombstones: concurrent writes of one id
can still cost another write a second attempt, as a first version of `ConflictRepairTest` showed. The simulator found one defect in the first
version: a new leader that had not applied any inventory searched its empty one for a repeated reserve, and halted.

## Cost

The aim was 1 us per write, and it is missed. In one thread at the reference size (reserves, resizes, releases and their retirements, no conflicts),
the prediction took 2.9 to 4.4 us of CPU per write, where applying it took 3.2 to 4.7 us, and about 0.3 us more with the overlay. The machine was
overloaded, so the ratio means more than the values. The profile is flat: parsing 20%, decoding records 19%, bookings 21%, the id index 9%.
At 20,000 writes/s that is 7% of the leader's log thread. Its effect on the highest throughput was not measured. Keeping the parsed command until it is applied would
save a fifth; more needs rules that work on undecoded records.

Searches have a token bucket of a quarter of the thread. Bursts such as a preload exhaust it, and those proposals conflict as before.

## Accepted bandwidth

`bench admission`, 8 controllers with `wan.json`, 800 switches, 25,000 to 33,000 writes, one run each. Every history passes `check`.

| Trace | Shape | `NO_CAPACITY`, of all writes | Against sequential admission |
|---|---|---|---|
| `bench trace`, default mix | Clos; mesh | 8%; 2% | 98.22%; 97.83% |
| `bench trace`, half reserves | Clos; mesh | 17%; 14% | 97.57%; 98.22% |
| Independent | Clos; mesh | 9%; 6% | 99.97%; 99.28% |
| Independent, bandwidths doubled | Clos; mesh | 17%; 17% | 99.74%; 99.42% |

`bench trace` generates its trace with feedback from the sequential reference: it resizes and releases only what the reference accepted. What only the
cluster accepted is therefore never released, and the writes to what only the reference accepted get `NOT_FOUND`. On a full network that should bias the
ratio against the cluster; a generated workload, with feedback from the cluster, gave 100.76% without the repair. The independent trace takes the same
reserves at 400/s, and releases each after 2 s plus an exponential 12 s, with one resize for 70%, whatever its outcome.

With 3,000 switches, on cores that were so overloaded that the view went stale, `bench trace` gave 98.99% and 99.52% (8% and 4% refused), and on fuller networks
97.97% and, in a run in which most requests timed out, 65%.

## As built at commit 9f978fd3

### Races

The origin searches for a path in its own state, which is about one commit old. It proposes the path of minimum delay, and sometimes an alternative.
If it finds none, it proposes a refusal with the full links that caused it. Admission books the first path that still fits, and accepts a refusal only if
those links are still full.

Otherwise the leader searches again in its search pool, while admission continues with other proposals. A write that loses a race therefore still needs only one commit.
Up to 256 searches for requests and 8 for restorations are in progress at once, and fewer while their results lose races. Repeated attempts get these searches first.
In these cases the decision is a conflict, and the origin searches again:

- The leader's searches for the proposal take more than 50 ms, or keep losing races.
- The leader's view shows no path for another reason than capacity, or no path for a restoration.
- The inventory has changed since the search for a request's first attempt. The path of a later attempt only has to be valid in the new inventory.
- The reservation already holds 16 paths.

`leader_repairs_total` [counts](../docs/operations.md) the searches.

Admission rejects an attempt that is older than another write of the same id, because its caller may have gone. A caller that sent a [fence](abandoned-writes.md#abandoned-writes) gets `STALE_FENCE`, and repeats it with a newer one.
For any other, the origin does that while the caller is assumed to wait, and then answers `OVERLOADED`.
The writes of that id then take turns in the order of their rejections, and each keeps its turn for 500 ms. A client near the leader thus cannot starve a distant one.
A repeated write is recognized by its `request_id`, or without one by its body.

An inventory change applies only to the revision on which its origin computed it. After the leader rejects one for that reason or for its fence, it defers the
inventory changes of other origins until that origin has retried, the same request arrives from another, or no chunk of it has come for 2 s. After a request's first stale fence, it waits for at most 0.5 s.
