# Simulating whole controllers

## Problem

Each package was simulated against its own fake of its neighbors. The write path was about to be split over three threads,
and `INSTALLED` was to be answered before its confirmation is logged. The errors of such a design lie between packages and
between threads, where no test in simulated time could see them.

## Choices

| Question | Chosen | Alternative |
|---|---|---|
| Wiring | `ControllerAssembly`, shared with the process | A second wiring in the tests would have hidden a part that is connected to the wrong thread |
| What checkers see | API calls and switches only | Checkers on the replicated state are simpler, but would have changed with the code that they judge. The switch to decisions, the consensus thread and direct notices needed no change of a checker |
| Network | TCP streams per thread, with the production failure detector | The consensus simulator's network drops messages in a partition. TCP delivers them seconds later, which is what lets an abandoned write arrive late |
| Switch | A new model, with random command order and its own connections | The southbound tests' `FakeSwitch` is tied to their fake controller, and discards the commands of a closed connection. Both models now exist |
| Client delay | None | Any delay only weakens the real-time order that the checkers use |

## What it found

| Defect | Frequency | Fix |
|---|---|---|
| A retry at the controller of its first attempt was answered when that controller applied the *first* attempt. While it lagged or caught up after a restart, the reply had an older revision than a reply that preceded the retry. The defect is older than the decisions in the log | One run in about 4,000 | A write accepts only the decision of its own attempt; `LaggingOriginTest` |
| `NO_CAPACITY` blamed the bandwidth when the obstacle was a switch that had stopped answering. The search that names the switch skipped its stale links | 3 runs in 840; one was traced, and a second passed after the fix | That search includes stale links |

A defect as rare as the first suggests that others remain.

## How sensitive it is

Every checker finds a blatant bug within a few seeds, which is all that `SeededBugTest` shows. Subtle bugs were a better
measure. Each was compiled in by itself and run with all faults and checkers:

| Seeded bug | Failed runs | After the change below |
|---|---|---|
| Reads ignore an open notice | 60 of 60 | |
| A retry is decided again | 48 of 60 | |
| A page is sent although a record changed before its confirmation | 34 of 60 | |
| Nothing waits for an unconfirmed release | 11 of 60 | |
| The view ignores session tokens | 1 of 60 | |
| No fence against abandoned writes | 0 of 60 | 3 of 60 |
| A read does not wait for visibility | 0 of 60 | 1 of 200 |
| Fencing ignores a failed ownership read | 0 of 60 | Not repeated; omitting the read altogether fails 1 of 60 |

The first guess was that uniform faults would reach these cases. They did not: nearly every client waited longer than the
longest fault, and a small R rarely met a lagging replica. Half of the runs now have clients with mostly short timeouts, a
quarter start with R of 1 or 2, and there are faults for a lagging replica and for a switch that restarts while its owner is
isolated. The last four rows still need hundreds of seeds, so the few seeds of `bin/test` do not protect them.

## Checkers that were wrong

- `InstalledDelivery` first required that the meter had the reply's rate. An owner may merge concurrent resizes on one path, so
  the rate of a concurrent resize counts too.
- `ExactAdmission` saw `OVERLOADED` from a healthy cluster in three runs. Each request came within 1 s of the end of a long
  pause, when a controller must assume that it was delayed. The liveness phase now starts after that second.
- The linearizability search exceeded two million configurations in one run with 752 unknown outcomes. It now prunes a
  configuration that has merely used up more of the optional writes. It exceeded the limit again with about 15 acknowledged writes of one id
  that one outage had made concurrent, and now tries writes in the order of their revisions first.

## Fakes of the log

The token and ownership scenarios now run on whole controllers. Cost decided the rest; these are wall times on a shared machine.

| Deployment | Real time per simulated second |
|---|---|
| 9 controllers, 900 switches | About 0.1 s |
| 48 controllers, 16 switches, no load | About 0.6 s |
| 48 controllers, 30,000 switches while they connect | About 4.5 s, and 1.2 GB |

The ownership scenario at the reference size lasts 70 s, so it now tests `AssignmentPlanner` directly, and runs on whole
controllers with 270 switches. `PolicyTest` runs 48 controllers at up to 14,000 operations per second for many minutes, and keeps
its `SimulatedLog`. `ScriptedCluster` and the southbound `FakeController` also remain: their scenarios withhold single proposals
and forge records, which the public API cannot express.

## A refusal after a lost race

Of the seeds 10000 to 12999 on c9291bd, only 12729 failed. A request lost a race, and its only other path crossed a switch with a full table. The leader's
search refused it with `NO_CAPACITY`, which is the documented reason, but the message blamed bandwidth, because only the origin's search names an avoided switch.
The leader now decides a conflict in that case.

Of the seeds 20000 to 22999 on ac80d21, 2,998 passed. Seeds 20195 and 20347 are undecided: the linearizability search exceeded its limit, and with a
limit 50 times as high it did not finish in 6 minutes.
