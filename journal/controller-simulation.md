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

## New seeds before release 0.4.0

| Simulator, on ffb99fb0 | Seeds | Passed | Checked |
|---|---|---|---|
| Consensus | 910000 to 912399 | 2,400 of 2,400 | 1,167,909 operations |
| Whole controllers | 910000 to 910399 | 399 of 400 | 420,224 successful calls in the runs that passed |

Seed 910007 fails `ExactAdmission` with [MINOR-500](bugs/MINOR-500-learned-limit-outlasts-full-table.md).

## As built at commit 9f978fd3

### What is simulated

The simulator and the process run the same `server/ControllerAssembly`. They differ in the `ControllerEnvironment`, which
supplies threads, clocks, randomness, peer connections and disks.

| Part | Model |
|---|---|
| Threads | Each controller thread is a task queue that is descheduled for random times. The tasks of a pool finish in any order. Clocks drift by up to 0.4% |
| Network | TCP streams between regions. A partition or a lost packet delays a stream. The failure detector is the production one |
| Disks | The storage model of the [consensus simulator](consensus-simulation.md#simulator). A crash keeps a random prefix of the unsynced writes |
| Switches | OpenFlow roles, and the [emulator's model](switch-model.md#the-emulated-switch) of tables, flow caches and cables behind the controller's codec. The commands between two barriers run in any order, and also after their sender has died. A restart loses the tables and the generation |
| Clients | They call the gRPC services, and race on a few ids with conditional writes, priorities, standby paths, two-way reservations and Ethernet services on separate seeds, retries, cancellations and short timeouts. They also read reservations, listings, links, owners and views |

A run has 3 to 9 members, up to 2 spare controllers, and 4 to 9 switches whose links fill up. Every second block of 16 seeds has plain switches without a flow cache, and no lag. In the others, a revalidation round takes 6 to 30 ms, and two of three switches are Open vSwitch. A run has two phases:

1. For 12 s, clients run under a random subset of the faults below. The faults stay within the
   [assumptions](../docs/guarantees.md#assumptions) of the promises.
2. The faults end. The cluster must converge without an operator, decide requests exactly, survive a power loss of all
   hosts, and leave nothing behind when every reservation is released.

| Target | Faults |
|---|---|
| Controllers | Killed process, power loss of one or all hosts, pause of a process or of one thread or pool, clock step |
| Disks | Slow, old, empty or corrupt |
| Control network | Partition in one or both directions, lost packets, lost messages, reset connections, a replica that gets heartbeats but no entries |
| Operator | Added and removed members, pinned quorums, concurrent drains, also during a membership change, changed and removed links |
| Links and switches | Link failure, power loss, pause, disconnection, slow commands, a full table, a restart while the previous owner is isolated; on separate seeds, an ingress that keeps its rules but loses its controllers and links |

### Checkers

The checkers, in `simulation/checker`, see only API calls and switches. They forward a packet by the flow cache of its first switch. A failure message starts with the checker's name.

| Checker | Property |
|---|---|
| `Linearizability` | P1, P2. The writes, reads and listings of an id have one order. A refused write has no effect, a retried one has one, and an abandoned one never undoes a later write |
| `Durability` | P1. Acknowledged state survives a power loss of all hosts |
| `LinkCapacity` | P2. Neither bookings nor meters exceed a link's capacity, after any switch command or revalidation round |
| `BookedForwarding` | Packets pass only links that their reservation books in the committed state, and an open gate drops nothing |
| `SingleOwner` | P3. An epoch has one owner, only a master writes, and no stale epoch is used |
| `BoundedViews` | P4. The ages of views are at most 500 ms. For topology, they are truthful and a session never goes backwards |
| `MinorityRefusal` | P5. A minority neither acknowledges nor decides a write |
| `CatchUpFirst` | P6. A restarted controller reports that it has caught up only once it has |
| `StoppableMinority` | Stopping every member whose drain has completed leaves a majority |
| `MonotonicRevisions` | The pair (revision, state) never goes backwards between replies, reads and listings |
| `InstalledDelivery` | After `INSTALLED`, packets are delivered through every move and resize, unless a link fails, a switch loses power or the source refuses a narrower match. After a confirmed release, they are not |
| `ReadyStandbys` | A standby path is disjoint, and after `INSTALLED` its rules deliver packets |
| `CorrectEgress` | No packet loops or leaves at the egress of another reservation |
| `SwitchCapacity`, `DisjointMatches` | No switch exceeds its declared rules, meters or access port, and matches overlap only on request. Separate seeds have those limits |
| `TruthfulRefusals`, `ExactAdmission` | During faults, the network never contradicts `NO_PATH` or `NO_CAPACITY`. Without faults, a request is accepted exactly if a path fits |
| `TimelyAnswers` | A running controller answers each read and reservation write within the client's timeout |
| `Convergence` | Every reservation ends as `INSTALLED`, or as `DOWN` because no path fits. No other booking, rule or meter remains |

`SeededBugTest` compiles one bug per checker into the controller, and requires that checker to find it.
`SafetyRuleMutationTest` does the same with deterministic tests, for the rules that few seeds exercise.

### Extending it

- A new feature adds its calls to `ClientWorkload`, its faults to `FaultInjector`, a checker, and a row in `SeededBugTest`.
- A scripted scenario creates a `SimulatedDeployment` and drives it directly. `OwnershipManagerTest` and
  `TokenReplicationTest` are examples.
- Code in the assembly must not block on another thread, read a system clock, or iterate in the order of identity hashes.

### Limits

- A task runs without interruption, so the simulator finds no data race inside one.
- Tasks take no time, so it shows no CPU overload and measures no throughput.
- It omits watches, backups, the removal of switches, TLS, the OpenFlow framing, the peer handshake and the file formats.
- Every third seed has links too small for segments, so both forms of paths occur. Only the runs with 8 labels reuse a link, segment or service label, and none reuses a binding label. Only those with small `RequestLimits` evict the request history.
- Only the consensus simulator copies hosts, restores membership records, and duplicates or reorders messages.
