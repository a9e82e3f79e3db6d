# Package structure, unused code and names

## Problem

The architecture test compared only top-level packages (`org.netquorum.(*)..`), so it passed while
subpackages imported each other. A script over the imports found four cyclic groups with 22
packages: `consensus` (7), `reservation` (5), `southbound` (5) and `view` (5).

The cause was the same in all four: the parent package held both the assembly, which imports every
subpackage, and the shared types, which every subpackage imports.

| | Before | After |
|---|---:|---:|
| Cyclic groups of packages, and their packages | 4, 22 | 0, 0 |
| Largest cycle between classes | 40, in 5 packages | 20, in 1 package |
| Classes in any cycle | 155 | 141 |
| Main source files above 550 lines | 12 | 10 |
| Lines of main source | 121,261 | 122,959 |
| Duplicate pairs of 6 or more lines, and the identical ones | 931, 51 | 944, 45 |

The last column includes the features that landed meanwhile. This work by itself added about 400
lines: new files need imports, constructors and package descriptions, and little could be deleted.

## Cycles

| Group | Cycle between classes? | Change |
|---|---|---|
| `consensus` | No | Only moves. The parent keeps the interfaces that other components use. `replica` has the state that roles share, `reconfiguration` the leader's changes, `core` the roles and the module |
| `reservation` | No | `ReservationManager` and `FailureSimulations` moved up to `manager` |
| `view` | 5 classes, through one constant of `NetworkView` | The constant moved to `ViewRead`. The clock and peers moved down to `peer`, the tables beside the feeds that fill them, and the publisher above `load` |
| `southbound` | 40 classes in 5 packages | See below |

In `southbound` no set of moves could work, because three classes had two jobs each:

| Class | Lower half | Upper half |
|---|---|---|
| `SwitchContext`, 25 collaborators | `rules.RuleContext` | `session.SessionContext` |
| `SwitchSession` | `channel.SwitchChannel`: xids, shared writes, request timeouts | Handshake and standby role |
| `OwnedSwitch` | `rules.OwnedSwitchState`: rules and conditions | Epoch, fencing and takeover |

One interface was added, `LivenessMonitor`, since barrier replies really do call back into the
monitor. The classes that follow the log on the state thread moved above the sessions, to `feed`.

Options that were rejected:

- **Merging each group into one package.** It hides the cycle, and `southbound` would have 90 files.
- **An interface for `SwitchSession` and `OwnedSwitch`.** Fewer edits, but both would keep two jobs.

The cost is that about 100 members became public. The worst case is `TopologyTable.Entry`, whose
`epoch` and `epochVerifiedNanos` are now read from another package.

`ArchitectureTest.packagesHaveNoCycles` now slices by `org.netquorum.(**)`. Cycles between classes
of one package remain and are not checked; most are a parent with its children.

## Unused code

The guess was that the redesign had left whole classes behind. That was wrong. A scan of the
bytecode, repeated until nothing more became unreachable, listed 97 candidates and no unused class
or option. Most were false: record components that only `equals` reads, `serialVersionUID`, service
providers and the public client API. The scan of protobuf fields found one that is written and never
read, `LoadSample.epoch`; it stays, since it is part of a released peer message. The other unread
fields belong to migrations, to hand-written decoders, or to the emulator's interface for tests.

Ten members were deleted, and later also `EncodedRecord.hasPath`, `BlockLog.Leadership.appliedIndex`
and `BlockLog.TailEntry.term`. `LogStatus.queuedBytes` has no reader either, but is part of the
comparison that decides when the log's view is published, so its deletion would change timing.

What only tests call stays where it exposes private state to an assertion
(`RecordPages.getPageCount`), writes an operation of an earlier release (`BlockWriter.addSupersede`),
controls the emulator, or is a short constructor with many users.

Two wrong deletions were caught by the compiler. `RuleHash.forEachRule` is unreachable from the
programs, but the simulators reach it through `listCachedRules`. `SnapshotFiles.toInfo` has the same
text as `WireCodec.decodeSnapshot`, but converts another message of the same name.

## Duplicates

Of 931 pairs with six or more common lines, 880 have only the same shape: protobuf fields, option
declarations and constructors. The identical pairs in the main sources are nearly all argument lists
of `with` methods. A comparison of whole method bodies with normalized variable names found no more.
Two were real: the label methods of the topology and load snapshots (now `LabeledReply`), and the
server setup of seven API tests (now `LoopbackServers`).

## Splits

| Class | Lines | Extracted |
|---|---:|---|
| `InventoryLoader` | 599 | `InventoryLoadRunner` runs the attempts, `InventoryLoad` holds their state |
| `SwitchMonitor` | 557 | `PortTable` |
| `ReservationCommands` | 481 | `ReserveCommand`, `ReservationTables` |
| `ReplicaState` | 661 | `ReplicaSnapshots` |

`BlockReader`, `RuleTable` and `MasterSession` are as large, but have one job each. `EncodedRecord`,
`NetquorumClient`, `DecisionApplier` and `TopologyTable` were not examined.

## Names

Earlier journal entries use the old names.

| Old | New |
|---|---|
| `TableRotation` | `RuleTableCache` |
| `SurplusRuleLimiter`, surplus rule | `OrphanRuleLimiter`, orphan rule |
| `RuleBudget` | `RuleMemoryLimit` |
| `RenewalProposer` | `ReinstallProposer` |
| `RestorationFloor`, `epochFloor` | `RestorationLowerBound`, `epochLowerBound` |
| `LeaderTenure` | `LeaderHoldDown` |
| `election.Confirmation` | `replica.RecoveryState` |
| `MembershipFloor`, vote floor | `MembershipLowerBound` |
| `IdentifierFloors` | `IdentifierLowerBounds` |
| `RENEW_PATH` | `REINSTALL_PATH`; the protobuf field is still `renewed_path_revision` |
| `seesNetwork`, `hearsMajority` | `canReadNetwork`, `isMajorityReachable` |

Documented names, such as `accept-disks`, `fence` and `floor_p99_ms`, are unchanged. Log lines
show the class name, so those of renamed classes have the new one.
