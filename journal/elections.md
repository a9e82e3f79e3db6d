# Terms that pass without a leader

## Problem

On 48 machines, three terms passed in 4 s after a 24/24 split had healed. The logs of that run named neither the candidates nor the reasons,
so its cause cannot be proved; elections and a leader's loss of its quorum are now logged. Later, an audit found that no leader was ever
elected while the disks of three of five controllers took 400 ms per sync: 44 terms passed in 30 s.

## Search

The simulator healed all connections at one instant. `healGradually` now reconnects each pair at its own time, and the pair's failure detectors
at another, as the transport's backoff does. With 48 controllers and up to 2.25 s per reconnection:

| Experiment | Result |
|---|---|
| No other fault, 60 heals, 0.5 to 8 s per reconnection | 58 took one term. Two took two, with a leader after about 1 s |
| Pauses of 40 to 160 ms, 160 heals | Up to three leaders in 3.9 s, which looked like the symptom. It was an artifact: the simulated detector reported each paused controller as dead at once |
| The same with a detector that ignores short pauses, 240 heals | Five took two terms, and no leader was deposed |
| Five 9/9 splits of 18 machines, 2 to 8 s each, under load, with only the first fix below | One term each |
| Five controllers, three disks with 1.5 to 3 s per sync | No leader |

The second terms are consistent with split votes: a controller that reaches both halves grants a pre-vote to a candidate of each. That costs
about 0.7 s, and I left it. Exclusive pre-votes would prevent it, but after a leader's death they would often leave every candidate short of a quorum.

## Defects

1. **A stale report of death.** A follower used the 150 ms timeout whenever its detector reported the leader as dead, also when the detector had
   merely not reconnected yet and appends were arriving. A pause of 300 ms then deposed a new leader. The short timeout now needs a report
   that is newer than the last append.
2. **Timeouts included the sync of the vote.** A voter campaigned, and granted pre-votes, while its own vote was still on its way to the disk. A
   candidate discarded the votes that came after its timeout. A voter that is slow for any reason therefore ended the election that it was about to decide.

| Option for the second defect | Terms until a leader, with slow disks |
|---|---|
| As before | Unbounded |
| A timeout that grows by 300 ms with each term without a leader (52e3540) | As many as the timeout needs to exceed the sync, and unbounded beyond 5.1 s |
| Votes count for their whole term, and a controller refuses pre-votes until 300 ms after its vote is durable | One, with syncs of 1.5 to 3 s |

The last is in use. It needs no estimate of the disks: a quorum for the next pre-vote contains a controller that the election still awaits. The
vote rules are unchanged, and the Spin model has no timers, so it already allowed late votes. 12,000 simulator seeds passed. Each defect has a scenario
test that fails without its fix.

On 18 machines under load, one 9/9 split healed with normal disks, and one while 12 disks were limited to 20 operations/s. Each took one term, of 0.1 and 0.9 s
from the candidacy to the leader, and the history passed `check`.
