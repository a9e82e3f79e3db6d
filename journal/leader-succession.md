# Who wins an election, and a transfer without a stall

## Problem

Candidates were staggered by id, so on 48 machines a controller of the first region, a poor place to lead from, won seven elections out of seven.
The policy then moved the leadership, and each transfer stalled writes for about 0.5 s. On a saturated machine it moved four times in 132 s.

## Elections

| Option | Judgment |
|---|---|
| Each controller delays its candidacy by its own round trips | A second placement function, blind to the load and to drains. The policy could still disagree with it. Not built |
| All controllers exchange their round trips continuously | 2,256 more messages per period. Used only until the first leader is known |
| **The leader's policy ranks the candidates and sends the ranking to all** | One function for elections, drains and moves; 47 messages/s |

A stagger by rank is not enough: followers time out on 50 ms ticks, and after a partition their timers are unrelated. A stagger that exceeds this
would add hundreds of milliseconds when a whole region fails silently. Instead, any pre-vote prompts the better-ranked controllers, and its sender waits 100 ms for them.

The best candidate may lack the dead leader's last batch. Electing another and transferring at once would pause writes twice. A voter therefore
attaches the missing entries to its pre-vote, which costs no round trip. They are entries of the current term that continue the candidate's log, so they act as a delayed
append. That is an argument, supported by the simulator's invariants; the Spin model has no pre-votes and was not extended.

## Transfers

Before, the log closed before the successor had caught up, every controller was unready during the vote, and origins resent only after the first append.
Now the log closes last, the appends name the successor, and proposals wait there. Letting the old leader request the votes for its successor
would save at most about 15 ms more on paper, and would change the voting rules, so it was not built.

## Results in simulated time

48 members on the reference round trips, 2,000 writes/s from all regions, and syncs of 1 to 2 ms. The gap is the longest time without an acknowledgement
at any one origin: minimum / median / maximum, in ms. Each failure ran 24 times, with the leader in each region in turn; transfers cover all 64 pairs of regions.

| Event | Commit before | Best candidate won | After | Best candidate won |
|---|---|---|---|---|
| Leader killed | 321 / 342 / 367 | 0 | 259 / 277 / 296 | 24 |
| Its region killed | 294 / 363 / 389 | 3 | 266 / 287 / 312 | 24 |
| Leader silent | 668 / 692 / 727 | 0 | 594 / 617 / 648 | 24 |
| Its region silent | 666 / 706 / 750 | 0 | 595 / 629 / 743 | 24 |
| Transfer | 72 / 130 / 222; 4,138 writes met an unready controller or were lost | | 44 / 65 / 96; none | |

A silent leader still costs the election timeout of 500 ms, which keeps a pause of 200 ms from causing an election.

Wrong guesses:

- I expected two round trips to a majority, but six transfers first took 74 to 145 ms. A new leader treated every follower as lagging, so it used no relays, and
  each commit went back through it. Allowing relays changed nothing, because the send window also started at index 0. With both fixed they took 57 to 97 ms.
- I then let every new leader use relays at once. After a silent failure it could choose its dead predecessor: the median gap rose to 769 ms, and one
  loss of a region took 606 ms. Only the successor of a transfer does so now.

## Real processes

8 controllers, one per region, with emulated delays and 500 requests/s, on 32 cores at a load average of 65 to 110. Each figure is one run, and every history passed `check`.
The gap counts the acknowledgements of all regions together. The two builds also differ in their write path.

| Event | Before | After |
|---|---|---|
| None | 93 ms | 73 ms |
| Drain of the leader | 221 ms | 80, 100 and 114 ms; no request failed |
| Leader killed | 383 ms; Los Angeles won | 397 ms; Denver won |
| First leader after the start | Atlanta, then moved | Denver; in another start, Dallas, which ranks second |

On 48 machines at 20,000 writes/s, one run of 41a9d33 gave 305 ms after a kill, which Denver won, and 114 ms in the worst region for a drain. That misses the
aim of 100 ms. Its vote took 58 ms, where the round trip is 26 ms; the cause was not isolated.

## A saturated machine

Queueing inflates even the minimum round trips, most of all those of the busy leader, so another region always looks better. A move must now gain more than
the current queueing delay, and each recent change of leader lengthens the next tenure. In `PolicyTest`'s model of 180 s of saturation, the leader moved 5 times with
neither rule, twice with only the longer tenures, and never with both.

## As built at commit 9f978fd3

### Elections and leadership transfers

The [policy](#leaders-region) gives each controller a ranking of the candidates, and the first live one normally wins.
The ranking affects only who wins, so controllers may disagree on it.

1. A follower whose leader has timed out asks for pre-votes. A better-ranked controller that gets this request starts its own pre-vote.
2. A voter that holds more of the failed leader's entries than a better-ranked candidate sends them with its pre-vote, up to one batch.
   A candidate that lags further gets no vote from it.
3. The first live candidate starts its election as soon as it has a quorum of pre-votes. Any other waits until 100 ms after its request,
   or 250 ms if a better-ranked one has also asked. A candidate that cannot win therefore delays the others, but does not block them.

A leadership transfer, for a drain or by the policy, refuses no request. Writes pause for about two round trips from the successor to a majority.

1. The leader keeps appending until the successor has stored the log as it was at the start. The transfer fails if that takes over 1 s.
2. The leader closes its log and names the successor in its appends. Every controller stays ready, and resends its unanswered
   reservation proposals to the successor, which holds them. New commands wait at their origin.
3. The successor starts its election, without a pre-vote, when it has the last entry. If it has not done so after 500 ms, the leader
   reopens its log, and proposals return to it.

### Leader's region

The cost of a region is the predicted p99 of reservation commits at W = M, plus a fifth of their mean, for the writes of
the last 60 s. The leader ranks all controllers by this cost, and sends them the ranking once per second. It decides
[elections](#elections-and-leadership-transfers) and the successor of a draining leader. After a start of the whole cluster, the
controllers exchange their round-trip times, and each computes the ranking itself.

The policy moves a working leader if the same region saves at least 4% and 2 ms in two evaluations, 1 s apart. The saving must also exceed the
current queueing delay of the round trips, since the measurements of saturated machines are wrong by about that much.

- Until writes have continued for 45 s, and for 45 s after a controller fails or returns, the only target is the region that is
  best for writes from all regions. Regions that begin their load one after another therefore cause one move.
- The leader stays for 10 s after a controller fails, stalls or returns, and for 60 s after the loss of a whole region.
- A new leader stays for at least 10 s. Each change of leader within 10 minutes of the previous one quadruples that, up to 5 minutes.
- It never moves to a draining controller.
