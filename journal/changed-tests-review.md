# Review of the changed tests

An independent model reviewer read every line that was removed or changed in the tests, simulators, checkers, models and guarantees between release 0.2.0 (40f6dde)
and b2def74d, and the lines that were added to existing tests. It wrote none of those changes. Mechanical API changes are left out below.
A verdict comes from reading, unless its row names a run.

## Weakened

The reviewer wrote the replacements, and the [fourth review](#fourth-review) checked them.

| Test | Change | Evidence | Replacement |
|---|---|---|---|
| `AbandonedWriteTest`, `WriteScenariosTest`, `WriteQueueTest`, `RetryScenariosTest` | The fixture supplies the old fence, and the case of a short pause was deleted | No directed test made the product derive a fence from a pause | `PausedWriteTest` and `ArrivalTrackerTest`. Both fail if a request is dated when it is read |
| `MutationTest`: all keys, membership record | Scenarios catch the mutants instead of the random simulation | Run: its 200 and 100 seeds missed them. They fail 7 of 800 and 13 of 1,000 seeds | 600 and 400 seeds, and both old rows beside the new ones. This adds about 3 minutes |
| `AdmissionTest`: earlier inventory | The new inventory also breaks the delay bound | Run: it passed with the check of a first attempt's inventory removed | A case with the old inventory, which catches that mutant |
| `PeerNetworkTest`: oversized message | It is discarded, not refused (CRASH-1) | The assertion did not wait for the message that must not arrive | The next message must be the first to arrive |
| `TokenReplicationTest.briefContacts*` | Reports with tables are withheld too | The expected outcome depended on the random sequence, but the old fault was no longer tested | A second case with the old fault and the safety assertion |
| `LoadSheddingTest` | Loosened before 0.2.0 (TEST-1) | The old bound holds again at twofold overload | None. Tenfold overload and the stall are expected failures |

## Justified by a change of behavior

| Test | Change | Reason |
|---|---|---|
| `DiskScenarioTest`, `DuplicateProcessScenarioTest`, `QuorumRulesTest`, P6 | Six members instead of four; no tolerated rollback; fewer damaged disks in a quorum | LOSS-1 removed the quorum that they used. Run: the two old disk scenarios time out in their setup, and the new ones catch their mutants |
| `MutationTest`: fork without a majority | Another scenario | Run: the old scenario passes with the mutant, and the new one catches it. LOSS-9 added a second rule that stops a side |
| `LaggingOriginTest` | The lag begins later | OUTAGE-6. Run: the old form gets `NO_QUORUM`. The new form catches a write that accepts an earlier call's decision; with a restart, neither form does |
| `TokenTest` | A controller that has not joined answers `NO_QUORUM` | SECURITY-10 and WRONG-15. It still accepts no token |
| `LoadViewTest`, `TopologyViewTest`, P4, P5 | Reads in a minority set `partial` | WRONG-4. Run: the old read is refused, which is now asserted. The bound of 245 ms still applies to the samples; with the inventory, the age is 246 ms |
| `ViewEncodingTest` | A watch merges two states of a link, and adds its time in the client. Cookies share the inventory revision | WRONG-3 and WRONG-4 |
| `DirectNoticeTest`, `notices.pml`, `UnconfirmedReleaseTest`, `InstallationTest`, `SeededBugTest`, `HopFuzzTest` | The cases of notices were deleted or rewritten | WRONG-1 removed the notices |
| `DataPlaneInvariants` | The first hop of a `DOWN` or released path may be deleted | OUTAGE-15. Run: requiring its 3 s timeout fails. `RuleFeed` omits that rule at a takeover, without a timeout |
| `ForwardingCheck` | One rewrite per rule is allowed after an upgrade | MINOR-8. It applies only to histories with a rule of 0.1.0 |
| `CompatibilityTest` | Restored reservations are `COMMITTED`, and `faults` is not compared | WRONG-27. Faults are not stored |
| `InstallationTest`, `OverlappingMatchesTest`, `MonitoringTest` | Orphaned meters have a burst, and a kept low meter needs an earlier first id; a refused match has a drop rule; `LOCAL` is listed | LOSS-16, SECURITY-8 and WRONG-30 |
| `RetryScenariosTest`, `ChangeFeedTest`, `CallStreamTest` | Only applied requests evict the history; a watch resumes with the newest states; the first batch has a fence | LOSS-11, WRONG-1 and LOSS-4 |
| `ScriptedCluster`, `ReservationWorkload`, `DataPlaneFixture` | No flow cache lag | They keep their old timing. The controller simulator, `FlowCacheLagTest`, half as many further data plane seeds and all cluster tests use the default |

## As strict or stricter

| Test | Change |
|---|---|
| `RollbackBudget`, `FaultInjector` | Several second processes, also beside rollbacks, and a new fault |
| Spin bounds | `BARE_MAJORITY=1` adds quorums to two bounds, so they cover the real rule. Two new bounds have two duplicates |
| `EarlierMembershipScenarioTest` | Announcements in flight are lost first, so the restarted hosts know less. Run: the old form passes too |
| `UnconfirmedReleaseTest`: revoked token (new) | The leader searches, so the request does not pass the queue's check again. Run: the earlier form passes too |
| `RestartScenarioTest` | A second downtime beside the old one |
| `MutationTest`: vote for an older log | One more invariant may catch it. Run: the old row passes too |
| `InvalidProposalTest` (new) | 100 ms between two invalid proposals, with the same assertion |
| `RestorationPacingTest`, `test_reference.py` | The bound and the order from before their loosening. A drain that lacks a majority is repeated for a bounded time |
| `FrameWriterTest` | It replaces the send queue case of `PeerNetworkTest`, with the same exact count |
| `ClientLimitsTest` | A longer timeout, but only the state limit counts as a refusal |
| `DatapathContract` | No purge of the flow caches |
| `audit/checks.py` | `expected_revision` admits no second revision, and `STALE_FENCE` must have no effect |

## Second review

Another independent model reviewer read the changes between b2def74d and e308845f, and ran nothing. The other changed tests are as strict or stricter.

| Test | Verdict | Replacement |
|---|---|---|
| `LegacyReplayTest` | Weaker: it ignored the snapshot's lost labels | It computes the exact labels for each replica |
| `SeededBugTest`: ingress rule first | Weaker: the flow cache lag hid the bug under `SLOW_SWITCH` | The old row beside the new one. Seeds 17 to 32 have no lag, and reveal it |
| `RestorationProgressTest.brokenPathIsDeleted*` | Weaker: no test joined the ingress's report and the teardown | `ReservationApiTest.brokenPathIsRestoredAlthoughItsRuleFillsTheDestinationTable` |
| `OverloadTest` | Wrong: it required that `OUTCOME_UNKNOWN` has no effect, which A9 allows | The assertion of 0.2.0, beside the new bound of 1% unknown outcomes |

## Third review

A third independent model reviewer read the changes between e308845f and 08b7eacb, and proposed these replacements. A model developer wrote them.
The other changed tests are as strict, or justified by a change of behavior.

| Test | Verdict | Replacement |
|---|---|---|
| `InstalledDelivery` | Weaker: one refusal of a narrower drop rule excused every later drop (TEST-5) | A drop needs a refusal since delivery last resumed |
| Spin bound `DUPLICATE=2 N=6` | Weaker: the default `S` rose to 3, so no bound had a quorum of 5 of 6 | `S=2`. Run: it passes, and finds `NAIVE_CONFIRMED_HALF` |
| `InstallationTest.reconciliationRepairs*` | Weaker: its meters of 7 kbit/s got the controller's format | The old fixture as a second case. Those meters now count as foreign and stay, and the reservation gets a new one |
| Seeds without flow cache lag | Only mutants ran on them | `ControllerSimulationTest` runs seeds 17 to 20, with all faults and with `SLOW_SWITCH` alone |
| `Liveness` | Justified, but it trusted the product's `damaged` flag | It accepts the disks only if half of the members are damaged by an injected fault |

## Fourth review

A fourth independent model reviewer read the changes between 8a7dc41d and a5266b73, and wrote these replacements. Nobody else has checked them.
Cases that were only added were read in part.

| Test | Verdict | Replacement |
|---|---|---|
| `ExactAdmission` | Weaker: once a detour had ended, it discarded a violation of any invariant during its probes. Repeating its own probes is justified, since the bookings changed | It repeats them only after its own violation. Run: seeds 1 to 20 pass. No mutant was run |
| `SlowInventoryUploadTest`: shaper burst | Weaker: the expected failure of OUTAGE-51 was deleted, and the new case has a burst of 32 KiB. Run: with 256 KiB, a chunk exceeds the old bound of 2 s | An expected failure with that burst and bound, and the README row |
| `SlowInventoryUploadTest`: delay | A new bound rose from 140 to 160 ms | 140 ms. Run: it passes |

These changes are justified, and the others are mechanical or stricter.

| Test | Change | Reason |
|---|---|---|
| `SlowInventoryUploadTest`: duration | Two new cases allow 47 s instead of 45 s, and times replace chunk counts | Run: they take 45.7 and 45.3 s. 45 s is the sizer's target, and the timeout is 55 s. 2,430 ms still allows only 8 chunks; the limit of 20 contradicts the fix of OUTAGE-50 |
| `BackupTest` | It waits for the confirmations | TEST-7. Restored reservations are documented as `COMMITTED`, and the comparison is unchanged |
| `CompatibilityTest.sendRetries` | Overwritten resizes of 0.1.0 get `OUTCOME_UNKNOWN` | WRONG-8, and in the changelog. It requires that error's message, and still that no retry has an effect |
| `MembershipScenarioTest` | A pin is refused during an addition, instead of a resize | OUTAGE-56. A new case requires that the resize succeeds |
| `DuplicateDpidTest` | Two clones get no group request | Otherwise the marker would hide a failure of the comparison that each case tests |
| `StandbyReconnectTest` | 20 marker writes instead of 10 | OUTAGE-59 compares twice. The count is still exact |
| `FakeController` | Conditions outlast a release | WRONG-56. `finishRelease` clears and releases in one task, and `FeedPublisher` publishes later, for owned switches only |
| `MeterOwnershipTest` | The earlier burst is recorded | LOSS-25. The old setup is the expected failure of MINOR-30 |
| `PathRenewalTest`, `FullTableTest`, `RemovedMemberScenarioTest` | Expected failures became regression tests | The remainder of SECURITY-9 has a new expected failure |
| Scripts of LOSS-25, OUTAGE-40, OUTAGE-50 and SECURITY-17 | Deleted | Each has a regression test, and the remainder of OUTAGE-50 an expected failure. None of those runs a whole cluster. The scripts were not rerun |

The replacements under [Weakened](#weakened) are as strict as the originals. Run: `PausedWriteTest`, `ArrivalTrackerTest` and the case of `AdmissionTest` each fail with their mutant.
The others were read. `LoadSheddingTest` now asserts its bounds at tenfold overload and in a stall too.

These tests had never been seen to fail. None needed a change.

| Test | Fails without |
|---|---|
| `CommandBacklogTest` | The tick of `BacklogDetector` |
| `DescriptorLimitTest` | The limit on switch connections |
| `PipelinedWriteTest` | Recording the ids that a switch removal releases; the base revision of a load that changes nothing |
| `ApiServerTest.timeoutOfAPipelinedRequestExcludesItsWait` | Restarting the timeout |
| `StatedValuesTest`: "OC-3/20" and "OC-3/0/1" | The list of optical levels |
| `DeploymentIT.archiveHasEveryFileThatItsManualLinksTo` | The additions to `assembly.xml` |

Two new cases of `ClientOverloadTest` depend on real time. One is the expected failure of OUTAGE-46, which fails CI if its read takes at most 500 ms. Both passed twice on busy cores.

## Review of the changes after d2d1fcd1

Another independent model reviewer read them, and found none that had to be restored. Changes that are not listed are mechanical, or add cases.

| Test | Change | Verdict |
|---|---|---|
| `Liveness` | It also runs `accept-disks` if half of the new members of a change are damaged | More permissive, but the test was wrong. Seed 182 changes three members to two, one of which has an empty disk, and the guarantees already required `accept-disks` for half of the members. Run: the old check fails 1 of 500 seeds; in seed 182, both intact members' status names that command, and the new check passes |
| `AuditTest` | The timeout doubles below 4 cores | A raised limit, but no promise depends on it, and it is unchanged from 4 cores. The self-test gains a timeout. Not run |
| `InventoryRequestLimiterTest` | It awaits a task of the event loop | The test had a race. It has no retry or sleep, and the same assertions |
| `MemberHeapsTest` | A replaced process cannot send | The fake was wrong. Run: the old test passes on the new code, and both new cases fail on the old code |
| `ClientOverloadTest`: blocked writes | The expected failure of OUTAGE-46 became a regression test, and the other case sends a resize | Stricter: no attempt may time out first. Run: the resize fails without the allowance. `CallQueueTest` asserts the remainder |
| `ClientOverloadTest`: shedding | It repeats the call that starts the shedding | Only the setup changed. Run: it fails without the batches |
| `TableRepairTest` | It expects one command instead of none | Outdated by SECURITY-23. The comparison is still exact |
| `CallFencesTest` | The expected failure of MINOR-22 moved to `RetryScenariosTest` | Stricter: it asserts the caller's error |
| `MutationTest` | The mutant of `MemberFilter` has another source text | It is the same bug, and the same scenario must find it |
| `PathRenewalTest` | A case gains a variant with a lost ingress rule | The original variant keeps its assertion |
| `MembershipTest` | A failed addition prints the log | The same assertion |
| `CompatibilityTest`, `TokenReplicationTest`, `RemovedMemberScenarioTest` | Only additions | Stricter |
| `ChangeFeedTest`, `FakeSwitch`, `SwitchTables` | The fakes gain timers and the MPLS drop rule | The existing cases keep their assertions |

Each deleted script left a regression test. None of those runs real processes, and this review did not rerun the scripts.

| Script | Regression test |
|---|---|
| SECURITY-18, SECURITY-19, MINOR-33 | `TokenReplicationTest` |
| WRONG-49 | `ChangeFeedTest`, `InventoryAgeTest` |
| OUTAGE-57 | `FullTableTest`, `PathRenewalTest` |
| MINOR-31 | `IsolationDetectorTest` |
| MINOR-32 | `MemberHeapsTest` |

## Review of the changes after d1b5bbc

A further independent model reviewer read every line that was removed or altered since release 0.3.0, and wrote the repairs of the first table.
Renames, and arguments that a new API requires, are left out. A verdict comes from reading, unless its row names a run.

### Weakened, and restored

| Test | Change | Repair |
|---|---|---|
| `Convergence` | It accepted the status line for absent access ports, whatever it said | Each member must count exactly the ports of the listed matches, and none after the last release |
| `SimulatedSwitch` | The packet checkers did not run after a command for a static rule, although such a rule can take reserved packets | They run after every command |
| `DataPlane` | A trace followed the first of several outputs | A copied packet is a violation |
| `TruthfulRefusals` | Any `in_port` excused `NO_CAPACITY` | Only one with a declared capacity does |
| `SeededBugTest` | `CorrectEgress` got another mutant, since links no longer share labels | The old mutant is a row of `InstalledDelivery`. Run: it is caught |
| `CommandBacklogTest`, `SwitchConditionTest.slowSwitch*` | They restart the switch slow, which is right: the old switch was slow from its first command too, and `switchThatBecomesSlow*` has the other case. But they then skipped 5 s, and so the static rules | They wait 100 ms, as before |
| `FullTableTest`, `SwitchConditionTest` | The cases of a move whose meter is refused were deleted with `BlockedIngress` | `FullTableRecoveryTest`, with a failed link and with a lost rule |
| `RestorationProgressTest` | The case of three paths was deleted | `EvictionTest`, with the new outcome; see below |
| `IngressOrderTest` | Its replacement bounded only the search for narrower matches | `MatchIndexTest` bounds that for wider ones too |
| `bin/test` | A killed job left no mark of failure, and a tag that no job names would never run | Each job must report a pass, and `quick` runs whatever no other job selects. Every existing tag was in a job |

Runs of the restored simulator found two bugs.

- **Seed 10.** A retry got its stored `NO_CAPACITY` after the learned limit had ended, and the message blamed the bandwidth. It now says that the cause has ended.
  `TruthfulRefusals` accepts that text only for links at a switch that has refused a rule as full.
  A later review found that too wide, since one refusal excused the switch for the rest of the run. It now also needs a repeated request, and a learned limit of that switch in the log since the first attempt.
- **Seed 45.** `LinkCapacity` saw meters of 179 Mbit/s on a link of 133. A move at an unchanged rate keeps its meter, and a resize raised that meter 5 ms after the flow-mod,
  while the flow cache still forwarded on the old path. Release 0.3.0 has the same logic, but its simulator had no cache. An increase above an earlier path's booking now waits for the revalidation,
  which its confirmation awaited anyway. A second meter for every move would also do, at two more commands per restoration. Run: the new case of `FlowCacheLagTest` fails without the wait.

After both fixes, seeds 21 to 150 pass, and 21 to 90 with small tables.

### Behavior that was given up

The new tests are exact for the new behavior, which protects less than the old one.

| Test | Before | Now |
|---|---|---|
| `MeterOwnershipTest` | A meter stayed if any foreign rule used it, and an unused one with foreign settings too | Only a listed rule protects it. A release within 5 s of that rule's addition deletes the meter, and with it the rule. See [owned tables](owned-tables.md) |
| `RestorationProgressTest`, `EvictionTest` | An ingress that forwarded to an intact, unconfirmed path kept doing so while a full table refused the next one | The log does not know that path to be in use. Run: the reservation becomes `DOWN`, and is restored once its entries are free. This needs an undeclared limit |
| `PathRenewalTest` | A move that its destination refused returned to the old path | Both paths stay booked. `FullTableRecoveryTest` traces packets through the refusal, a lost transit rule and a lost ingress rule |
| `UnknownLabelTest` | The drop rule moved below a new foreign MPLS rule | It never moves down, and that writer needs an entry rule |

### As strict or stricter

| Test | Change | Verdict |
|---|---|---|
| `UnknownLabelTest`, `DatapathContract` | Rewritten for static rules and the handoff table | Stricter: they trace packets, in one case each millisecond, where they compared priorities |
| `FullTableTest`, `RetryScenariosTest`, `MeterOwnershipTest` | The symptoms of OUTAGE-64, MINOR-22, MINOR-30 and MINOR-35 became regression tests | Stricter |
| `DataPlaneInvariants` (`IngressLast`) | It forwards through the model's tables | Stricter, since a static rule that takes the packet fails it. It skips only a foreign rule, which the old tables did not apply either |
| `ExactAdmission`, `Convergence` | They excuse a full table | Only at a declared limit, which the old seeds lack. The booked count comes from the API; `SwitchCapacity` checks the switch |
| Workloads, `RemovalScenariosTest`, the audit's probes | They send `force` | That is the old behavior. The audit and `RemovalTest` first assert the refusal |
| `OwnershipManagerTest` | The drain precedes the loss of messages | A drain needs a commit now. A new assertion shows that the handover is unfinished at the loss |
| `LifecycleTest`, `DiskFaultTest`, the audit's `transfer_leadership` | A drain is refused under a pin of all members, and lasts until it is cancelled | The audit pins a smaller W first, and `LifecycleTest` asserts the refusal |
| `AuditTest` | One process per group | Each group already had its own cluster and generator. Each process must pass, and the old assertions apply to the union |
| `CompatibilityTest` | It ignores `down`, and expects a new revision for a `DOWN` reservation | Only the fixture of 0.3.0 has `down`, which is observed. The revision must rise once, and then survive a restart |
| `PathFinderPropertyTest` | The oracle counts `UNVERIFIED` as uncertain | A new state; the comparison is still exact |
| `IdentifierReuseTest`, `RemovedMemberScenarioTest` | The expected failures of SECURITY-6 and SECURITY-9 assert their symptoms | The same scenarios. Both are assumptions now |
| `FlowCacheLagClusterTest` | Its source becomes a plain switch | Only those use the timer now. `DatapathContract` checks the evidence of Open vSwitch with packets |
| `FullTableRecoveryTest`, `Topologies`, `DiamondNetwork` | Limits rise by the booked sentinels, and listings omit them | The entries for paths are the same |
| `DatapathContract`, `SwitchBookingsTest` | The age check skips sentinels, and a limit rises by one entry of headroom | Every other rule must still survive a takeover, and one path fits as before |
| `DatapathContract.noFrameAfterAReply*` | This new test has 200 instead of 2,000 cached flows on the kernel datapath | A smaller workload, chosen after a failure: a reserve returned `COMMITTED` when QEMU's rounds took up to 2.1 s. So CI shows a large cache only in userspace. Not rerun |
| `DataPlaneInvariants`, `SwitchTables` | Indexes replace the scans | Each check already compared the label or revision that is now its key |
| `OverloadTest`, one case of `CallStreamTest` | They moved to the job `timed` | The same limits and workload, without the competition of the new parallel jobs |
| `RecordPagesTest`, `OwnershipStateMachineTest`, `CodecTest` | The cases of `usesAny`, the burst history and meter statistics were deleted | So was that code. `ReplicaStateTest` compares the index with a scan |

This review did not rerun the deleted scripts.

| Script | Regression test |
|---|---|
| LOSS-11 | `RequestMemoryScenariosTest`, `RequestMemoryTest` |
| WRONG-39 | `TopologyLongPollTest`. A watch of another client than Java's still ages in its buffer |
| WRONG-55 | `DatapathContract` asserts the refusal. No test shows the switch's defect any longer |
| MINOR-18 | `MeterOwnershipTest` |
| MINOR-24 | `FullTableRecoveryTest`, `EvictionTest` |

## Segments, gates, two-way reservations and priorities

| Test | Change | Verdict |
|---|---|---|
| `InstalledDelivery` | It excused a table miss at a removed link | Weaker, and it hid [WRONG-220](bugs/WRONG-220-removal-breaks-segments.md). The excuse is deleted |
| `InstalledDelivery` | It excused every drop of a lower priority | Weaker. It now also needs a committed preemption of that reservation |
| `InstalledDelivery`, `CorrectEgress`, `LinkCapacity`, `ForwardingCheck` | A gate counts as a drop, and its link carries nothing | The same conditions as for a drop rule. The gated link is unusable, and `BookedForwarding` is new |
| `BandwidthScenarioTest` | The limits moved from the downlinks to the leader's connections | Another workload. The old one is back beside it, with its throughput and recovery assertions. Readiness under a saturated downlink is still not asserted |
| `FullTableRecoveryTest`, `IdentifierReuseTest`, `TableLimitTest` | Pinned to per-hop paths | As strict for those. Segments, the default, have fewer cases: `PathFormTest`, `SharedRulesTest` and the seeds with small tables |
| `FullTableRecoveryTest`, `Topologies` | Higher limits | By the new static rules, 4 and 2 per link |
| `CablingTest` | Segments deliver across cables that are swapped between the same two switches | A weaker promise, which the docs state. The per-hop case is unchanged, and the case of a wrong switch is new |
| `UnreachableSwitchTest`, `RestorationProgressTest`, `LegsTest`, `RemovalScenariosTest` | Gates replace the stop at the first hop and truncation | As strict for gates, but a weaker promise: behind a link that is up, an unreachable ingress now keeps its released traffic and bandwidth. The docs state it |
| `FinalStateCheck` | The rule count of a switch is a range | Weaker: it can miss one orphan per `DOWN` reservation that ends there, plus one. `Convergence` is exact |
| `Convergence.hasShortenedDetour` | It no longer needs a `DOWN` reservation | A wider excuse, which reoptimization needs. The path must still have improved |
| `Convergence`, `ExactAdmission`, `TruthfulRefusals` | Both directions, preemptible bandwidth, probes of the lowest priority, a narrower excuse | As strict or stricter |
| `Liveness` | It accepts `accept-disks` when half of the new members of a change are damaged | A wider excuse for a documented case. It was read, not rerun |
| `SimulatedOperator` | It releases reservations until a removed link's static rules fit again | A smaller final workload, only after that refusal, which is correct |
| `ViewEncodingTest` | A client timeout of 60 s instead of 10 s | Longer, but it tests neither a fault nor a latency |
| `DatapathContract` (flow cache) | 2,000 instead of 200 kernel flows; it repeats a call until it is confirmed | The frames are checked as before, but one call no longer has to suffice, on either datapath |
| `DatapathContract`, `testbed.py` | Larger socket buffers, results without standard error | Every frame must still arrive. A stall of the switch of more than 90 frames no longer shows as a loss |
| `DatapathContract` (upgrades) | Pinned to per-hop paths | The old releases have no others |
| `InventoryAgeTest`, `OwnershipManagerTest`, `MeterOwnershipTest`, `SwitchFaultTest` | Scoped waits, a takeover in 0.6 s instead of 4 s, unlisted foreign rules, a direction without shared rules | As strict or stricter |

### Made strict again

| Test | Now |
|---|---|
| `FinalStateCheck` | The rule count is exact. The audit lists the egress rules; one that no trace shows needs a `DOWN` reservation with its port, and must have no equal. Only the port of an Ethernet service is not compared |
| `FinalAudit` | Reviewed: its wait cannot hide a lasting orphan, since the verdict needs equal listings and no ingress change around the dump. It now also waits for a connected switch without a master, whose counts stay constant |
| `Convergence.hasFreeLabel` | Unchanged. Admission limits the paths of a link to its label count in both path forms, and `ExactAdmission` checks both sides of that limit |
| Full tables on segments | `FullTableSegmentTest` adds full ends, a refusing transit switch and lost shared rules. It found no bug |
| `Liveness` | Its operator runs `accept-disks` only if half of the disks are damaged *and* a status asks for it, so a wrong diagnosis now fails |

## The audit and moves in the background

One CI run on a loaded host failed two checks of the audit, which both assumed that only a client or a fault changes a reservation.

- **The path oracle** took over 30 s, and so met the first return of paths to better routes: two resizes had less delay than the oracle's record of them. It now excuses one difference per new `REOPTIMIZATION` event, and then reads all reservations again.
- **The only writer of an id** got one `REVISION_MISMATCH` while owners were cut off. The history of that run was not kept. The likely cause is a conversion: a new owner reports no link size until it has measured one,
  so a path starts per hop and gets a new revision a moment later. Three repetitions did not show it. The writer now records the id's history after such an error, and only the cause `MAINTENANCE` excuses it; any other cause fails as before, and is named.

## Standby paths, tenants, events and acting on the commit

| Test | Change | Verdict |
|---|---|---|
| `InstalledDelivery` | It excused a table miss directly behind any link that had just failed | Weaker, and made after gates seed 2 failed. The behavior is documented ([MINOR-180](bugs/MINOR-180-refused-gate.md)). It now also needs a committed gate on that direction |
| The audit's `PathOracle` | After a return to a better route, it skips one comparison and adopts the listing | Weaker: a lost write would have been adopted. The ids and bandwidths must now equal those written. One outcome and delay per batch of returns is still not compared |
| The audit's `REVISION_MISMATCH` check | It excuses later revisions whose only cause is `MAINTENANCE` | A narrow excuse for a documented revision; the evidence is the product's own history |
| `ClientLimitsTest` | A heap of 253 instead of 236 MiB | A limit was raised after a failure. Events cost a quarter of the reservations on such a heap, which the changelog states. The heap is still filled to its limit, and the loads scale with it. Not restored |
| `FinalAudit` | A timeout of 240 instead of 60 s | Raised after a failure, but 60 s was below the documented two minutes of a return. Not settling is still a violation. Weaker for a run without a repair, and no test checks the two minutes at the reference size |
| `FinalStateCheck`, `Liveness`, `StatusTest` | Exact rule counts, a required diagnosis, the last logged change of an element | Stricter |
| `FinalStateCheck`, `ForwardingCheck`, `RefusalCheck`, the audit's `NO_PATH` check | Excuses for protected reservations and lower priorities | Unchanged for plain runs. A switchover is excused by a change of either path at any time of the run. Only the simulator checks a protected `NO_PATH`, and a quarter of the audit's reserves are now protected |
| `DeploymentIT` | A replaced sentinel instead of a larger pool shows their use | As strict; an empty pool fails it |
| `reusedLabelsBreakNoPromise` | Further seeds run until a label is reused | The six old seeds keep all checkers. Only the assertion of coverage is easier to meet |
| `DataPlaneInvariants`, `InstallationTest`, `EarlyRuleTest`, `SwitchoverTest`, `UnconfirmedReleaseTest` | `VisibleIngress` is gone, and waits for visibility became waits for the commit | They asserted the replaced design, not a promise. `BookedIngress` still needs a committed path and rate |
| Spin models and mutation lists | One model and seven mutations more; two follow their code | None was dropped |
| `ReservationApiTest`, `SwitchProberTest`, `ForwardingTest`, `MatchConflictTest` | A table limit of 0, a tenth of the probes after a longer warm-up, more batches, a case moved to `TenantTest` | As strict |
| `bin/test` | Tests in real time have their own stages | The same limits with less competition |

The speed changes were also tested from outside, on controller processes. None gave a wrong answer.

| Change | Method | Result | The method detects |
|---|---|---|---|
| Replies and switches at the commit | 5 controllers, one 120 ms away. After each confirmed reply: a get, a listing, a link read, a new watch and two traces. (5, 1) without faults, and (4, 2) with 12 kills, pauses and partitions | 0 of 11,902 checks failed | A build without the second read round: 98 of 816 reads |
| Less evidence of revalidation | Open vSwitch in userspace with 3,000 cached flows and 12 clients; a frame of a cached flow after each reply | 0 of 754 frames were wrong | `wait_for: COMMITTED`: 137 of 188 |
| Fewer probes | One owner of 1,800 switches, 300 flapping links, pauses of up to 4 s | No false age or regression in 7,494 reads; the highest age was 401 ms | Not tested |
| Incremental routing index | 120 switches; dry runs against Dijkstra after each of 129 inventory changes | No wrong refusal or delay in 3,096. 18 avoided a link that had just been added and was not yet verified | Not tested |

By reasoning, a replaced process [cannot hide a confirmation](acting-on-the-commit.md) under the default `tolerated_rollbacks`: a commit that counts unconfirmed members has enough other holders to meet
any half of the members. With an even N, R = N/2, that setting lowered to s >= 2 and s second processes at once, a leased read could show `COMMITTED` for one lease duration. That was not reproduced.

A later run failed the final comparison of bookings on one of its controllers. The six links that differed are two routes from `s9` to `s2`, of 1,126 and 882 us: one path had returned between the listing and the link read.
The audit waited until a comparison agreed, and then recorded a new one. It now records the one that ended the wait; a leaked booking never agrees. The comparison of watches and the traces had the same race.
A trace now counts only if the reservation has one revision before and after it, and is compared with that revision's path. Nobody else has reviewed this change.

## SwitchCertificateTest

It expected 2 owned switches after three were refused, and once got 5: a switch without a connection gets an interim owner after 3 s, so the assertion held only on a quick host.
It now waits for those owners, and then expects 2 reconciled switches. The refusals themselves are still read from the log. Nobody else has reviewed this change.

## Review of the last changes to the audit and two cluster tests

A further independent model tester read them. Nobody else has checked the repairs below.

| Test | Verdict |
|---|---|
| The audit's final bookings and watches, with `wait_until_empty` | As strict for what they assert, a lasting difference: the timeout is the same, a failed read is an error, and the last result is recorded. The dropped second comparison could catch only a difference that appears a moment after an agreement, which a return legitimately causes |
| The audit's `trace_path` | Weaker: any change discarded the trace, so a reservation could be `DOWN` or absent for 60 s. Both reads must now show `INSTALLED` or `COMMITTED`. Discarding a trace during a move is justified, since a trace is no snapshot |
| The audit's `REVISION_MISMATCH` check | Justified. An empty or unreadable history excuses nothing, and a repeated write has the cause `REQUEST`. A false refusal passes only if a conversion happens before the history is read |
| `TopologyLongPollTest` | As strict: the setup waits for more, and no assertion or timeout changed. No case had asserted a poll during verification |
| `SwitchCertificateTest` | As strict: the count of reconciled switches is exact and read later, and an owner never showed that a switch was admitted |

The two excuses that the previous review left open are narrower now.

| Check | Now | Still not checked |
|---|---|---|
| `RefusalCheck` | `NO_PATH` of a protected reserve is a violation if the shortest path has a disjoint partner within the bound | A pair that needs a longer first path |
| The audit's `NO_PATH` check | It tries every first path | |
| `ForwardingCheck`, `FinalStateCheck` | Only a failure of `path`, before the rule was written or traced, excuses a switchover | How long ago that failure was, since a return has no time limit while confirmations are missing |

Run: `check` gave no false alarm in two runs on 90 switches with 60% protected reservations, failures of a link and a switch, and in one of them flapping links. They had 96 `NO_PATH` refusals, protected or not.
The audit passed its scenario `fail_network` with 65 protected `NO_PATH` refusals and 8 traces; its other scenarios were not run.

## Review of those checks, the Python harness and the tests of release 0.4.0

Another independent model tester read these changes.

| Change | Verdict |
|---|---|
| `RefusalCheck` and the audit's check of a protected `NO_PATH` | Sound. Each reports only a pair that it has found on links without a recorded failure, and `PairSearch` is exact. The audit ignores risk groups and equal endpoints, which its topology and workload lack |
| The excuse of switchovers | Sound. It covers both ports and both switches of each link, from the start of the recorded change. A link that is lost without a record, as with `ChangeCable`, would raise an alarm, but `bench` injects no such fault |
| The audit's `trace_path` | Stricter. A failed `get` now counts as a lost path, where it was retried. It runs after the faults and the load have ended, and the audit has no priorities, so nothing preempts there |
| The audit on `harness` | Unchanged. Its syntax trees differ only in imports, qualified names and the owner of the fault table |
| The seven known-issue scripts | The same thresholds, sleeps, rates, sizes and controls. `OUTAGE-22` still pins the router too. The three scripts with other regions are named in [the harness's entry](python-harness.md). `OUTAGE-49` counts its views after the watches instead of during them |
| `Linearizability`, `OrderSearch` | As strict: the same steps, pruning and limit, and exceeding the limit still fails. Only the order of the search changed, and a new test compares it with all permutations |
| `ClientProgressTest` | As strict: the bound of 16 calls and the final assertion stay, and a request at the second controller also proves a new connection |
| `CompatibilityContract`, `DeploymentIT` | As strict: all three releases remain, and inherit the tag and the timeout. The guide's installation runs once instead of per test |
| The quick tier | Three random simulations moved to the job `simulation`, with their seeds. `bin/test` without arguments runs them |
| Mutation lists, API server tests, gate and storage tests | Renames, shared setup and new arguments; no assertion or mutation was dropped |

Run: `check` gave no alarm on 5 controllers and 240 switches, with 40% protected reservations, three priorities, a failed spine and link, flapping links, and a kill and a pause of the leader (seed 4543).
It saw 122 `NO_PATH` refusals and 665 switchovers. No run of the reference size was checked, and the known-issue scripts were read, not run.

| Later change | Verdict |
|---|---|
| `ReturnSweepTest` | Stricter: a busy log may delay a sweep by 14 s instead of 210 s, and the pace is checked midway |
| `ChangeFeedTest`, `OwnerFeedTest`, `StallTimeoutTest`, `CooperativeScansTest` | They follow new interfaces, with the same expected values. The last one ends the sharing of blocks by closing a copy, as the code now does, instead of by time |
| `SwitchCertificateTest`, `UserspaceDatapathTest`, `TestCluster`, `failure-scenario` | Extracted helpers and additional cases |

## Last review before release 0.4.0

Another independent model tester read these changes since 9f978fd3, up to ffb99fb0. Nobody else has checked its two changes.

| Test | Verdict |
|---|---|
| Three cases of `UpgradeScenarioTest` | Weaker than the other scenarios: they disabled all seven invariants to permit one exit. They now permit only that exit, whose reason they assert. Run: they pass with all invariants |
| `CooperativeScansTest` | A gap: it encoded for one grant only, although the comparison of grants is all that keeps a shared encoding from another token's watch. A new case alternates the grants |
| `ChangeFeedTest`, `OwnerFeedTest` | As strict: the same elements and expected values through the new interfaces |
| `StallTimeoutTest` | As strict. Its scheduler now runs a delayed task at once, so each watcher has its own copy, and all 113 must still be closed. It does not stall watchers that share a copy |
| `ClientProgressTest`, the proxy case | As strict. The loop also ends at a request, which reaches the second controller only on a new connection. The bound of 16 calls stays |
| `DeploymentIT` | As strict. The tests share the installation, and each keeps its own network and cluster directory |
| `OrderSearch` | As strict: enabling, abandonment, pruning and the limit are the same, and the two filters of a round partition the enabled steps. The comparison with all permutations has no `predecessor`; one directed case has |
| The compatibility tests | As strict. The emulator's certificate is now issued explicitly; it came from the current `init` before, never from a fixture. No test uses a shared key that an earlier release wrote |
| `failure-scenario` | An extracted function and a new scenario; no threshold changed |
| `RestorationQueueTest`, `RestorationPacingTest`, a case of `ConflictRepairTest` | Deleted with the reverted design that had added them. No test of 9f978fd3 was lost |
| Later: `ClientLimitsTest`, `RemovalTest`, `RollingUpgradeTest`, `FailureImpactTest` and their fixtures | Read, not run. The first requests its unread messages only in the cleanup; the others only gain assertions or a case |

## Review of 77f92c15 to 3b428884

A model engineer who wrote none of these changes read them, and wrote the replacements. Nobody else has checked those.

| Test | Verdict | Replacement |
|---|---|---|
| `EventHistoryTest` | Weaker: the snapshot's bound rose from 2 to 3 MiB | The old bound. The product now exceeds it only for large events or several tenants, and large events got a bound of their own |
| `DatapathContract`, the large flow cache | Weaker: the product's own purge rule switched the assertion off, so needless purges passed. The refill also returned before the cache's limit had risen | The datapath and version decide whether the rule must exist. The retention is always asserted; on a defective version it is the expected failure of OUTAGE-610, and must then hold without changes. The old refill |
| `TopologyChangeBufferTest` | Weaker: the slow controller clock was gone, and such a watch was silent for a second before each replacement | The client replaces it earlier. With the old 0.9% for 1,000 s, every message arrives with its exact age. The old age of 100 ms cannot return, since a growing delay looks the same (WRONG-741) |
| `IdentifierReuseTest` | Slightly weaker: any higher confirmed revision passed. The reversed `matchesRevision` is WRONG-651, and a new case keeps the old assertion at version 4 | The exact revision |
| The replacement of OUTAGE-58's script | Weaker: it compared the epochs, but did not show that the switches accept them | A new reservation must be `INSTALLED` and deliver, and no controller may report a problem. It stays a simulation with an injected clock |
| `StandbyTest` | As strict. OUTAGE-675 changed both outcomes; the resize that the first case tested is still there | |
| `Convergence` | Stricter: a missing standby path also fails if it fits by preemption | |
| `PathFormTest`, `SwitchBookingsTest` | As strict: limit and headroom both rose by one, and a case of each fails if one more entry is usable. The MTU of 1516 is LOSS-640, and 1512 has its own row | |
| `FullTableRecoveryTest` | As strict: 15 entries beside the static rules, as before. The undeclared limit is unchanged | |
| `ConsoleTest`, the tenant | As strict. The call of a deleted script function is gone, but the page must still show nothing as healthy, now also after the path has loaded | |
| `MovePlanTest` | Stricter: the same rule is refused with a more exact reason, and unknown actions have cases of their own | |
| `PreemptionTest` | Justified by WRONG-672: the reason changed, and the victim returns 1.5 s later, since its hold outlasts the call. The assertions on the state are the same | |

## Review of 3b428884 to 50de52a9

An independent model tester read these changes, and ran the five tests that it changed. Nobody else has checked those. The tests on Open vSwitch and the benchmark scripts were only read.

| Test | Verdict |
|---|---|
| `InstallationTest` | Weaker: the convergence check before the release was gone. Restored |
| `FirstMeterIdTest` | Weaker: any ids from 50 to 101 passed, so a first id of 60 did too. It has exact sets again, and does not wait in the last step |
| `BenchClusterTest`, the switchovers | Weaker without an edit: unrestored paths now have samples, so the sample counts passed without a restoration. It now asserts `restored_count` |
| `HistoryBreakTest` | A gap: `LostTrafficTest` took over WRONG-750 with host images only. The case with a backup is back, and asserts the refusal. The other changes are stricter, or follow MINOR-759 |
| The replacement of OUTAGE-441's script | Weaker: it checked the owners, but sent no reserve. Reserves must now succeed with a p99 below 600 ms. Before the switches have moved, it is 8,855 ms |
| Those of OUTAGE-720, 721 and 723 | They assert the symptoms, at a smaller size and in simulated time |
| Those of OUTAGE-722 | **Still weaker:** they assert both causes, the repeated searches and proposals. No test asserts the latency of unrelated writes, since the scripted admission takes no time |
| `ControllerSelectorTest` | As strict, for a deliberately changed test bed: third targets spread over all near regions. Failover benchmarks before and after bf9bc7cb differ in that too |
| `LinkProbeTest`, `ReturnBeforeFinalizationTest` | Stricter: the former expected failures are assertions, and the remaining defects have new ones |
| `EventHistoryTest`, `TopologyChangeBufferTest`, `DatapathContract`, `IdentifierReuseTest`, `failure-scenario` | Stricter |
| `AssignmentPlannerTest`, `SwitchProberTest`, `CallerProbeTest`, `ThreeRouteFixture`, the other fixtures, `standard-run` | As strict: new interfaces and extracted helpers, with the same defaults |
| `TracePacerTest` | Deleted with its class; `RestorationTrackerTest` covers the new measurement |
| New in `PeerNetworkTest`: the dials of a dead peer | It uses real time and random backoffs, and counted 18 and 20 dials against its limit of 24. By calculation, exceeding that takes 34 s instead of about 15. It does not show that the other threads follow at once, since its wait of 60 s outlasts their backoff |
| New in `TopologyWatchTest`: WRONG-39 | It asserts on a message that was already sent, so no fix could make it pass. It only illustrates the issue |
| New: `PartitionCpuShortageTest` | Repeatable: 319 failed reserves in both runs, where it needs 17 |

## Last review before release 0.4.1

An independent model checker read the changes since 77f92c15 that no review covered, and those since 50de52a9. Nobody else has checked its changes.
A verdict comes from reading, unless its row names a run.

| Test | Verdict |
|---|---|
| `ControllerHost` | Weaker: new clusters start at version 5, so no random seed ran at version 4, through which every upgrade passes. Five seeds do now. Run: all 63 cases of `ControllerSimulationTest` passed once at version 4. No seed finalizes during faults |
| `TruthfulRefusals` | Weaker: within one switch, any message that names a switch excused `NO_CAPACITY`, and every shortage does. That switch must now have a limit, or have refused a rule. Run: 70 two-way seeds pass, and one refusal reached that check. On other paths the message still suffices |
| `SwitchProberTest` | Justified by LOSS-640, but a quarter of the probes could have any size. Both sizes are exact now. Run: it passes |
| `TimelyAnswers`, `ClientCall` | Justified: 15 s instead of 6 s for a controller's drain is what the client allows, and drains of elements were in no checked workload. Those have no bound, like loads and removals. Abandonment is stricter: it no longer waits for the cancellation |
| `ReleaseUpgradeTest`, `BrowserFixture` | Stricter: with `CI=true`, a missing release or browser fails. The old case keeps its assertions, and repeats one after the finalization. The log of a full CI run shows both, and no skipped test |
| `WebPageTest`, `ScriptedLeader`, `SimulatedProcess` | As strict: the page now reloads itself, and the new costs are zero by default |
| `LostTrafficTest`, `HistoryBreakTest` | Justified: a neighbor now limits the source, so refusals became successes. The cases assert its rate or the meters, and each remainder is an expected failure |
| `FullTableRecoveryTest`, both `TableLimitTest`s, `HostIsolationTest`, `LinkProbeTest`, `RevalidationEvidenceTest`, `UnknownLabelTest`, `IsolationContract` | Stricter: expected failures became assertions, or moved to what remains |
| `ClientFailoverTest` | Justified by OUTAGE-906: a blocked stream now stays only with heartbeats, and a new case requires that a silent one is left. Run: the first case fails without its heartbeats |
| `CompatibilityContract`, restored drains | WRONG-870 justifies a change, but the new check was vacuous: it required at least the recorded count, which is 0, and dropped `blocked`. The ids and the count are exact now, and `blocked` is compared. Run: it passes on the data of 0.4.0, the only release with drains |
| `PreemptionPlanningTest`, OUTAGE-890 | Its drain moved after the failure. Both orders run now. Run: they pass |
| `HistoryBreakTest`, the moved path | Justified by SECURITY-873, whose fix undid that of OUTAGE-751. The case is an expected failure again |
| `ExactChanges` (new) | **A wider excuse:** if two listed reservations without a free detour share a priority, a removal may take any lower one down unlisted |
| `MassPreemptionTest`, `StuckVictimTest` | Stricter: the restoration must come within 1 s instead of 6 s, and 3 s instead of 40 s |
| `docs/guarantees.md` | No promise was weakened. The exceptions to make before break, and the return to old directories, were in the manual of 0.4.0. The limit at version 4 restricts a new promise, and is WRONG-652 |

The older weakenings:

| Check | State |
|---|---|
| The flow cache test's repeated calls | Restored for the userspace datapath: the first reply must be confirmed. Run: it takes 58 to 173 ms, of the nearly 5 s that a call waits. The emulated kernel still repeats |
| `FinalAudit`, `ViewEncodingTest`, `ClientLimitsTest`, `reusedLabelsBreakNoPromise`, `Liveness`, `SimulatedOperator`, `hasShortenedDetour` | Not restored. The verdicts above hold: no promise depends on the old limits, and the old checks rejected documented behavior |
| `BandwidthScenarioTest` | Justified: the deleted line was an expected failure. A follower whose downlink is slower than the log must be unready, which another case asserts |
| The audit's `PathOracle` and `REVISION_MISMATCH` | **Still weaker:** one comparison per batch of returns is skipped, and the evidence for both excuses is the product's own history. The one mismatch remains unexplained. Discarding a trace during a move is justified |
| `check` | **Still gaps:** any earlier failure of `path` excuses a switchover, and it misses a false protected `NO_PATH` that needs a longer first path, and orphans that continue a standby path |
| Spin | **Still a gap.** Run: the model refuses to combine a duplicate with resizing or a membership change |

Each known issue has its line in the README. OUTAGE-63 and TEST-2 have no test. Those of WRONG-39, SECURITY-6, SECURITY-9, SECURITY-616 and OUTAGE-610 assert a cause, not the symptom that users see.

## Review of 9745f90a to fe5ea25a

A further independent model reviewer read these changes, and those of the previous reviewer, and ran nothing.

| Test | Verdict |
|---|---|
| `UnknownLabelTest` | **Less protection, justified by OUTAGE-881:** the priorities 42000 on a standard switch and 65000 became expected failures of SECURITY-23 |
| `LostTrafficTest` | Justified by the limits, but nothing replaced the check of 1 Mbit/s above the bound. It now asserts that this request creates a limit |
| `HistoryBreakTest` | Justified: exact meters replace the refusal |
| `DeferredConfirmationTest`, two cases of `BatchExtensionTest` | Justified: deleted with their features |
| `FullTableRecoveryTest`, `CompatibilityContract`, `MassPreemptionTest`, `IsolationContract`, `PreemptionPlanningTest`, `DatapathContract`, `TruthfulRefusals`, `SwitchProberTest` | Stricter |
| The others | As strict, or only additions |
