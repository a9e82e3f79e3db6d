# An independent audit of the promises

`bench` and `check` use the Java client, which adds a `request_id` and retries, and they came from the same
reading of the design as the product. `audit/` was written from the promises alone, over plain HTTP, and with its
own OpenFlow switch. Runs used 5 or 7 controllers, 14 emulated switches and round trips of 4 to 40 ms, on 3 cores.
One round of 8 fault scenarios records about 20,000 requests.

No run showed a lost write, an overbooked link, a stale bandwidth or path, two owners in an epoch, an accepted
stale command, a false age, or a write acknowledged by a minority.

## Defects

| Finding | Cause | Change |
|---|---|---|
| A PUT without `request_id` waited in a paused controller's socket. Its retry was booked and released elsewhere, and the first attempt then recreated the reservation: 16 of 16 ids | A request under 1 s old may move past a tombstone, and its age started when it was read | `PauseDetector`: for 1 s after a pause of 500 ms, requests are checked against the index before the pause. 0 of 16 |
| A read said `COMMITTED` after the write said `INSTALLED`, during a release: 1 of 1,267 pairs | The release ended the read's wait, and the skipped confirmation is never logged | The read answers from the newer state |
| The same during a kill, pause or partition: 4 of 1,327 | The read waited 250 ms for the logged confirmation, less than a failover | 2 s. **Reduced, not removed**: see below |
| `GET /v1/links?port=1` said "switch is required" | | The message names the port |

## INSTALLED can still go backwards

With the 2 s wait, two of the next three reported runs had one such read each (of 1,339 and 2,076), at the start of a partition.
A write returns `INSTALLED` on a direct notice, which only two controllers know.
If the others lose both, they cannot tell an installed path from a stuck one until a new owner confirms it.

| Option | Verdict |
|---|---|
| Reply only on the logged retirement | Exact. By the model in [reservation-protocol.md](reservation-protocol.md), the worst region goes from 114 to 129 ms. Built afterwards |
| Fail the read at the timeout | Exact, but a reservation with an unreachable ingress could never be read |
| Ask the controller that got the notice | It can be the one that is cut off |
| A longer wait, and a documented limit | Tried first. The audit still failed on it |

## Relaxed probes, and their review

Three probes first demanded more and were relaxed by their author. A review, independent of the product and of
the probes, compared each with the design and the documents.

| Probe | Relaxation | Verdict | Now |
|---|---|---|---|
| Minimum delay | 1 of about 130 sequential requests got 640 us where 196 us was free. A controller that had not made or read the last write could then return any delay within the bound | **Right in kind, not as strict.** The design searches the local replica and promises only the bound and exact refusals. But the probe would have passed a search that ignores delay on those controllers, and it sent every release to the last writer | The delay must be the exact minimum on one of the states that this controller can have had since its last write or link read, unless the best path of such a state has since been filled: then the documented alternative path may be booked. Releases go to any controller |
| Raised `delay_us` | It demanded a refusal or `DOWN` in the next read, and then waited 10 s for `DOWN` | **Right in kind, not as strict.** Restoration is asynchronous by design, and refusing the change would not shorten the fiber. But it no longer looked at the reads in between, where an old `delay_us` would violate P2 | Every controller must show the raised `delay_us` at once. A second probe demands the best detour. The product passes both |
| `PUT /v1/reservations/%ff` | The message had to name the value and no longer the field | **It hid a fault.** Errors promise both. The probe was also weaker than it looked: it searched for the substring `id`, which `a%0Ab` passed with "Inval**id** request path" | Whole words. Both messages name `id`. The second cannot quote the value, which the HTTP library withholds |

A second independent review checked the two replacements.

| Replacement | Verdict | Change |
|---|---|---|
| Minimum delay | Outcomes were exact, but **the delay was checked less than documented**: once any possible state of the replica had a shorter path, every delay within the bound passed | The delay must be that of the best or the alternative path of one of those states |
| Raised `delay_us` | **As strict as P2**, since any read that still lists the link must show the new delay. A failed read passed unnoticed | Every read must succeed. The probe injects no fault, so it missed a path that stayed over its bound when a controller died; `RestorationPacingTest` covers that |

An exact search on every controller would need a read barrier before each search, a round trip for every write, to gain
a path that no promise asks for. It was not built.

A fourth change leaves the recording switches' reservations out of the packet traces. It is sound: the emulator does not
host those switches.

## The checker

The state of one id is small, so the search keeps a set of configurations and advances it at each reply.
Unknown writes stay pending for ever and would double that set each. Keeping only the configurations with
minimal sets of them, and rotating the hot ids, keeps a check at a few seconds. The self-test compares the search
with all permutations of 2,000 random histories.

## Repetition after the last fixes

All runs used commit 6f406f1 and seeds that no earlier run had used. None showed a defect of the product.

- **Separate machines, seed 9101.** 7 controllers with TLS on 2-core virtual machines in 3 sites (round trips of
  24, 44 and 66 ms, jitter, 0.2% loss on one pair), 30 emulated switches, and `audit/run --url` for 170 s. Faults: a
  3/4 partition, a pause of 2, a power loss of 3, old disks on 2, a 3/2/2 partition, a power loss of all 7, empty
  disks on 3, and a one-way 3/4 partition. A second process ran the audit's recording switches, quorum changes and link
  failures. Its events and the fault times were merged with `--check`; every restart counted as a `rollback` for P6.
- **One machine, seeds 9102 (5 controllers) and 9103 (7).** `audit/run`, at a load average of 40 to 70 on 32 cores.
- **Consensus simulator.** 380,000 seeds passed, with 223 million operations checked: 90,000 each from 15,000,000
  and 16,000,000, and 100,000 each from 17,000,000 and 18,000,000.

| Evidence count | 9101, first run | 9101, repeated | 9102 | 9103 |
|---|---:|---:|---:|---:|
| P1 acknowledged reservations survive | 1,163,681 | 317,668 | 45,327 | 70,856 |
| P2 linearizable | 30,463 | 32,757 | 11,944 | 16,151 |
| P2 revisions and `INSTALLED` | 2,177 | 2,256 | 997 | 982 |
| P2 capacity | 296,229 | 183,440 | 21,363 | 32,796 |
| P3 one owner per epoch | 4,460 | 4,656 | 2,430 | 2,174 |
| P3 fencing | 851 | 1,601 | 808 | 708 |
| P4 age label | 4,920 | 5,056 | 2,242 | 2,021 |
| P4 link states match the age | 2,362 | 2,008 | 1,355 | 850 |
| P4 sessions | 7,548 | 7,459 | 3,438 | 2,965 |
| P5 minority | 951 | 878 | 204 | 139 |
| P6 catch-up | 36,801 | 37,860 | 3,501 | 4,927 |
| Probes and final state | 15 | 15 | 577 | 581 |
| **Violations, of all 18 checks** | **7** | 0 | 0 | 0 |

P1 and P6 count pairs of a write and a later listing. The linearizability count includes requests that failed.

**The first run failed because of the test setup.** Each of the 7 final comparisons found the 3 reservations of the
recording switches still `COMMITTED`. These switches only answer, and a power loss closes no connection, so they
waited on half-open sockets: their last command coincides with the power loss of all controllers. The emulator,
which probes idle connections, reconnected. TCP keepalive on the recording switches was the only change before
the repetition, which had the same seed and fault schedule. A local run is not affected, since a killed process
closes its sockets.

### Review of the replaced tests

"Reply INSTALLED only on the logged retirement" replaced two tests of `WriteScenariosTest` and merged two checks.

- The merged check is stricter. The two old ones partitioned the same pairs under the same comparison, and
  `AuditTest` tolerated violations of one. It now tolerates none.
- The new tests are as strict. The old ones asserted how a read waits for the log, which no read does now. The new
  ones assert the cause: neither a write nor a read shows `INSTALLED` before it is logged. They caught 3 of 3 mutants:
  a write that does not wait, a write that reports `INSTALLED` when a release ends its wait, and a read that always does.

## Closing the gaps

The audit had no gRPC call, membership change, corrupt disk, clock fault or ownership check on a minority, and no test
slowed the disk of a real process.

| Question | Options | Choice |
|---|---|---|
| gRPC client | HTTP/2, HPACK and protobuf by hand; grpcio | grpcio, with the schema compiled at start. It is a second implementation of gRPC, and its replies must equal the JSON ones |
| Clock faults | Time namespaces, which offset only the monotonic clock and only at start; libfaketime; a hook in the product; a preloaded library | A library of 55 lines, which also delays `fsync`. It leaves the monotonic clock alone, since the JVM passes absolute deadlines on it to the kernel |
| Ownership on a minority | Compare with an epoch read before the partition; compare with what the other side showed | The latter: rebalancing may commit between that read and the partition. A drain right after the cut gives the old leader a reason to move switches |

| Defect | Evidence | Change |
|---|---|---|
| A forward step of the wall clock by over 35 minutes halted a controller | 1 of 5, in the first run. The age in a view message overflowed 32 bits of microseconds. The view's simulation steps by 73 minutes and had never hit it | The age saturates |
| With syncs of 400 ms on 3 of 5 controllers, no leader was elected | Terms 7 to 51 in 30 s. A vote takes two syncs, longer than the voters waited. The simulator's slow disks recover within 2.5 s, which hid it | See `ElectionScenarioTest`; a timeout that grew with each failed term (52e3540) was replaced by votes that count for their whole term |

Each new check rejects a corrupted history in `test_checks.py`. Builds with a seeded bug show that the scenarios also
produce the evidence:

| Seeded bug | Scenario | Violations |
|---|---|---|
| Acknowledge before `fsync` | `slow_disks` | 34 of 63 writes were faster than the sync |
| A resumed watch skips 5 entries | `slow_disks` | 14 of 1,606 reservations were missing |
| Unconfirmed members form a quorum | `corrupt_newest_copy` | P6: 50 of 93; also P1 and P2 |
| 2 of 5 commit, and nothing else changes | `drain_on_minority` | None of P5; only the final state failed |
| 2 of 5 are a majority everywhere | `drain_on_minority` | P1, P2, and 3 epochs with two owners; none of P5, probably since the pinned W still withheld the replies |
| The same, and W is 2 | `drain_on_minority` | P5: 78 of 106 writes and 220 of 282 owners; all three watch checks |

Full runs with 5 controllers passed on 52e3540 (seed 2) and fddbe9a (seed 3). On 3dca95a, seed 1 passed the 22 other checks
and failed 7 final comparisons through a defect of the audit: after `restart_all`, its grpcio channels did not reconnect, since
no thread polled them. HTTP was unaffected. The passing runs may thus have had few gRPC calls after that scenario. In 25 s of
repeated full restarts, 1 gRPC call succeeded before the fix and 388 after it. No expectation was changed.

## Repetition on 3881318

New seeds, on virtual machines, each run once. P1 to P6 held in every run. **The upgrade from 0.1.0 leaves unused meters.**

- **Separate machines, seed 9301.** 7 controllers with TLS on 4-core machines in 3 sites (round trips of 24, 44 and 66 ms,
  jitter, 0.2% loss on one pair), 30 emulated switches, and the audit's clients and recording switches for 245 s, with quorum
  changes and link failures throughout. Faults: a 3/4 partition, a pause of 2, a power loss
  of 3, a power loss and old disks on 2, a 3/2/2 partition, a power loss of all 7, a power loss and empty disks on 3, a one-way
  3/4 partition, and a 3/4 partition with a power loss of 2 on the majority side. Every restart counted as a `rollback`.
- **A second cluster on the same machines, seed 9304,** had the same faults, 900 switches and `bench` at 1,500 requests/s,
  since the audit calls no `MultiplexCalls` and sends no `retry_age_ms`. `check` found no violation in 376,293 calls and
  423,308 packet traces; P5 had 3,114 writes of evidence. The longest gap in writes was 18.7 s.
- **One machine, seeds 9302 (5 controllers) and 9303 (7).** `audit/run` with all 14 scenarios, on 8 cores.
- **Consensus simulator.** 10,000 seeds each from 32,300,000 and 32,400,000 passed, with 11.8 million operations checked.

| Evidence count | 9301 | 9302 | 9303 |
|---|---:|---:|---:|
| P1 acknowledged reservations survive | 511,197 | 178,796 | 299,848 |
| P1 a write waits for the syncs | none | 14 | 20 |
| P2 linearizable | 40,393 | 22,862 | 30,644 |
| P2 revisions and `INSTALLED` | 2,888 | 1,912 | 2,502 |
| P2 capacity | 323,214 | 72,902 | 116,885 |
| P3 one owner per epoch | 9,085 | 5,488 | 6,226 |
| P3 fencing | 2,125 | 1,567 | 1,540 |
| P4 age label | 6,305 | 5,345 | 5,648 |
| P4 link states match the age | 7,632 | 2,783 | 4,002 |
| P4 sessions | 13,896 | 8,119 | 9,519 |
| P5 minority writes | 1,083 | 832 | 643 |
| P5 minority owners | 405 | 303 | 274 |
| P6 catch-up | 50,163 | 17,865 | 22,445 |
| Resumed watches have no gap | 4,120 | 2,978 | 2,878 |
| Probes and final state | 25 | 632 | 646 |
| **Violations, of all 23 checks** | 0 | 0 | 0 |

### Rolling upgrade from 0.1.0

3 controllers with TLS on one 8-core machine were drained and restarted in turn, from c706fd0 to 3881318. The last two rows are
a shorter repetition and its control, run after the failure to locate it.

| Load | Reservations, equal on all 3 | Result |
|---|---:|---|
| The audit's clients, 30 switches, seed 9305 | 1,222 | No violation. The audit does not count meters |
| `bench` of 0.1.0 at 4,000 requests/s for 290 s, 900 switches, seed 9306 | 5,962 | **`final no orphan rule` failed on 158 switches.** The other checks passed on 1,130,190 calls. Longest gap in writes 258 ms |
| The same for 70 s | 5,953 | **The same check failed on 131 switches** |
| The same for 70 s, restarting 3881318 without an upgrade | 5,954 | No violation |

`check` prints 5 violations per run. All 10 had the expected rules and 1 to 3 extra meters. The probable cause, from the code
and the control: 0.1.0 allocates meter ids from 1, and reconciliation now keeps unused meters below 101
([meter-ids.md](meter-ids.md)). A meter that has no rule when its switch moves from a 0.1.0 owner to an upgraded one is therefore
never deleted. That needs no failure, only a drain under load. The ids of the extra meters were not read.

After each run, the busiest link and an endpoint switch were removed without load. No path used them afterwards, exactly the
endpoint's reservations were released, the bookings equaled the paths, and all controllers agreed.

### Promises without an independent check

- Removal of links and switches under load or faults.
- A retry that is older than the request history, also during an upgrade.
- Overload, the repair of a rule that another writer changed, and the meters of other writers.
- Topology watches, backup and restore, full disks, clock rates, real switches, and more than 8 controllers.
- On separate machines: membership changes, slow or corrupt disks, and clock steps.

## Repetition on 73ca52a

No run showed a defect of the product. The upgrade from 0.1.0 left no meter this time.

| New since 3881318 | Coverage |
|---|---|
| Waiting topology reads, tighter ages | **None before:** no fault delayed a switch whose owner was alive. A recording switch now pauses for 0.2 to 0.9 s, and each age must include the time since its last message. In run 9505 the smallest margin was 4.2 ms. Of 92 reads that waited for the end of a pause of over 500 ms, 74 succeeded and 18 got `STALE_VIEW`; controllers were failing too |
| Ownership at (N - 1, 2) | Random pins include it. On separate machines, 942 of 1,476 samples showed (6, 2), pinned or adaptive, while drains moved owners |
| Negative incarnations, meter migration | Every restart uses the former. Only the upgrade below checks the meters |

- **Separate machines, seeds 9501 and 9505.** 7 controllers with TLS on 2-core machines in 3 sites (round trips of 24, 44 and 66 ms,
  jitter, 0.2% loss on one pair) and 30 emulated switches, for 305 and 280 s, with quorum changes, drains and link failures throughout.
  The faults were those of run 9301, a one-way partition in which 2 controllers hear nobody else, and a pause of all 7.
- **A second cluster during run 9501, seed 9504,** had 300 switches and `bench` at 600 requests/s with 50 port events/s. The machines
  were at 90% CPU. `check` found no violation in 174,283 calls and 466,759 packet traces; P5 had 3,315 writes of evidence. The
  longest gap in writes was 19.7 s.
- **One machine, seeds 9502 (5 controllers) and 9503 (7),** before the audit was extended. Seed 1, that of `AuditTest`, passed afterwards.
- **Rolling upgrade from c706fd0, seed 9506.** 3 controllers with TLS, 900 switches, and the `bench` of 0.1.0 at 3,000 requests/s with
  200 port events/s for 80 s. No violation in 232,527 calls and 17,592 view replies, no orphan rule or meter, and 7,307 equal reservations
  on all 3. The shared cores were overloaded before the first drain, and 10,054 writes ended as `OUTCOME_UNKNOWN`; that stopped after
  about 30 s. An earlier attempt was stopped because `bench` lacked an argument and sent nothing.

| Evidence count | 9501 | 9505 | 9502 | 9503 |
|---|---:|---:|---:|---:|
| P1 acknowledged reservations survive | 446,802 | 343,810 | 225,870 | 399,733 |
| P1 a write waits for the syncs | none | none | 11 | 20 |
| P2 linearizable | 37,664 | 44,886 | 26,556 | 36,827 |
| P2 capacity | 257,234 | 488,559 | 92,086 | 134,138 |
| P3 one owner per epoch | 6,248 | 10,079 | 6,442 | 7,232 |
| P3 fencing | none | 2,036 | 1,758 | 1,796 |
| P4 age label | 5,313 | 11,255 | 6,688 | 6,499 |
| P4 link states match the age | 12,087 | 12,342 | 4,638 | 4,545 |
| P4 an age includes a switch's pause | none | 1,071 | none | none |
| P4 sessions | 28,230 | 29,000 | 11,262 | 10,573 |
| P5 minority writes | 1,120 | 1,386 | 770 | 774 |
| P5 minority owners | 459 | 480 | 302 | 280 |
| P6 catch-up | 40,450 | 55,104 | 10,973 | 26,025 |
| Probes and final state | 17 | 17 | 625 | 645 |
| **Reported violations, of all checks** | **10** | 0 | 0 | 0 |

**Both causes in run 9501 were errors of the setup.**

- 9 owner reads succeeded within 480 ms of the 3/2/2 partition, which a lease of 590 ms allows. The fault record named all 7
  controllers as one minority, so the check had no other side to compare with. All 7 had shown each of these owners before the partition,
  and none showed a higher epoch before it healed. With one record per side, the same history passes that check, which is unchanged.
- The client that adds the recording switches lacked the cluster's authority, so they never entered the inventory. Run 9505, on the same
  cluster and with the same faults, supplies the missing evidence.

Run 9503 printed its report and then hung on a lock in grpcio. `audit/run` now exits without the interpreter's shutdown.

### Review of `RemovalTest` in a5d84c4

The old expectation was wrong: searches skip stale links, so the detour was a valid result. The new test admits only one path, however,
and **no other test was found in which a restoration must choose the shortest of several.** `PathFinderPropertyTest` covers only the search, the
scripted scenarios have one detour or fill all of them, and the bound of `raise_delay_with_detour` admitted only the best one.
That probe now also runs with a loose bound, and passes. With it, the change is acceptable.

### Gaps

- Those of the previous audit remain.
- The races that 47906e6 and 73ca52a fix are not provoked. The second, in load reads, has no regression test.
- The meters that can still leak after an upgrade ([meter-ids.md](meter-ids.md)), and faults during an upgrade.

## Repetition on f3f3d32

No run violated P1 to P6, and none was repeated. The review found that f3f3d32 is incomplete.

- **Separate machines, seed 9601.** The layout of run 9505, on a ring of 30 switches with chords, for 330 s at about 200 calls/s.
  The faults were 6 partitions (two one-way, one 3/2/2), 4 pauses (one of all 7) and 6 power losses (two of all 7; three followed by
  old or empty disks), with quorum changes, drains and link failures throughout.
- **One machine, seed 9602.** A complete `audit/run` with 5 controllers.
- **Simulator.** `SimulationMain` passed 5,000 seeds from 96,000,000, with 2,914,275 operations. `ReservationWorkload`, which has
  stale links, passed 3,000 seeds from 96,100,000, with 519,100 acknowledgments.

| Evidence count | 9601 | 9602 |
|---|---:|---:|
| P1 acknowledged reservations survive | 775,281 | 195,085 |
| P1 a write waits for the syncs | none | 14 |
| P2 linearizable; capacity | 54,858; 474,532 | 23,321; 89,524 |
| P3 one owner per epoch; fencing | 14,100; 2,776 | 6,072; 1,691 |
| P4 age label; link states | 14,595; 10,782 | 9,269; 3,485 |
| P4 a switch's pause; sessions | 1,283; 19,266 | 811; 9,307 |
| P5 minority writes; owners | 1,471; 544 | 630; 253 |
| P6 catch-up | 29,396 | 15,376 |
| Probes and final state | 17 | 640 |

### Review of f3f3d32

It only withholds a proposal, so it cannot break P1 to P6. In two cases, a briefly stale view still causes `DOWN`, as it did before:

- **`StaleViewGrace` has one timer per controller,** which restarts only after 1.5 s without a stale search. A second failure gets
  what is left, even if the view was fresh in between. To reproduce it, change the 2,000 ms in
  `restorationWaitsForABrieflyStaleDetourButNotForEver` to 700: the reservation is `DOWN` within 100 ms of the second failure.
- **`awaitsFreshView` searches again, and defers only on `StaleView`.** If the view becomes fresh between the two searches, the
  result is `Found`, and `DOWN` is proposed although a path exists. This was read, not reproduced.

### The violations of run 9501

The explanation holds. With the same wrong fault record, the history of run 9601 shows 14 such violations, all within 504 ms of the
partition; with one record per side it shows none. The tenth matches `start_switches`, whose client has no authority or token.
The history of run 9501 itself was not available.

### Gaps

- Those of the previous audits remain, except that `LoadViewTest` now provokes the race of 73ca52a. Without that fix, a session's
  `transmitted_bytes` decreases from 300 to 200.
- `bench` with `check`, and the rolling upgrade, were not repeated.
- The audit does not check when a reservation may become `DOWN`.

## Repetition on 41b86c9

No run violated P1 to P6, and none was repeated. The review found one case that 5ea6201 does not cover.

- **Separate machines, seed 9701.** 7 controllers with TLS and 30 switches, for 265 s at about 300 calls/s. The faults were
  6 partitions (two one-way, one 3/2/2; one record per minority side), 3 pauses (one of all 7) and 4 power losses (two of all 7;
  three followed by old or empty disks), with quorum changes, drains and link failures throughout.
- **One machine, seed 9702.** A complete `audit/run` with 5 controllers.

| Evidence count | 9701 | 9702 |
|---|---:|---:|
| P1 acknowledged reservations survive | 1,033,847 | 327,116 |
| P1 a write waits for the syncs | none | 15 |
| P2 linearizable; capacity | 66,310; 559,415 | 34,015; 118,113 |
| P3 one owner per epoch; fencing | 13,138; 3,026 | 8,495; 2,417 |
| P4 age label; link states | 15,569; 14,934 | 13,023; 7,175 |
| P4 a switch's pause; sessions | 1,533; 35,399 | 1,252; 15,062 |
| P5 minority writes; owners | 1,537; 499 | 789; 315 |
| P6 catch-up | 68,346 | 15,612 |
| Probes and final state | 17 | 637 |

### Review of 5ea6201 and 41b86c9

These findings were read, not reproduced. Neither commit can break P1 to P6, and 5ea6201 addresses both cases of the previous review.

- **`StaleViewGrace` keeps an entry for 60 s, even after its wait has ended.** If the failed link recovers during the wait, the record keeps
  its revision and thus its key. A second failure 1.5 to 60 s later, again with a stale detour, causes `DOWN` without a wait.
  f3f3d32 did wait in that case. The entry should end once the record is no longer broken.
- `awaitsFreshView` also gets `Found` for a record that has `MAX_PATHS` paths, so its `DOWN` is now deferred by about 1.5 s with a fresh view.
  The commit adds no test for `Found`.
- `Dispatcher` starts no request early, and schedules its wake-up at most 500 µs after the due time. It removes delay from the benchmark
  itself, so a comparison of latencies needs the same `bench` on both sides.

### Gaps

Those of the previous audit remain. The simulator runs were not repeated.

## Repetition on a66f2ba

**Large topology and load replies have no body over HTTP/1.1 with TLS.** The controller sends status 200, logs
`IllegalReferenceCountException: refCnt: 0`, and closes the connection. `curl --http1.1 https://HOST:7500/v1/topology`
reproduces it on a healthy cluster of 720 switches. The buffer is the composite one of `HttpGateway.convertResponse`.
It dates from 6b76eff. With 60 switches, a reply of 27 KB fails and one of 9 KB arrives; the probable threshold is the TLS record of 16 KiB, at
which the HTTP library splits a body. HTTP/2, gRPC, plain HTTP and large listings work. **No check reports it:** `audit/run` reads one
switch at a time, and a truncated body counts as `NO_REPLY`, which every check accepts. Run 9801 had 937 such replies.

No run violated P1 to P6, and none was repeated. `test_checks.py` passed.

- **Separate machines, seed 9801.** 5 controllers with TLS on 2-core machines in 3 sites (round trips of 24, 44 and 66 ms, jitter, 0.2% loss
  on one pair) and 720 switches, for 310 s, with quorum changes, drains and link failures throughout. Three more sessions read regions and the
  whole topology, and got 1,032 replies. The faults were 5 partitions (one one-way, one 2/2/1; the leader lacked a majority in 4), 3 pauses (one of
  all 5) and 6 power losses (two of all 5; four followed by old or empty disks). Once, 2 controllers returned with the directories that `init`
  had written, beside 2 lagging ones, while the only current one was paused. None of 183 strong requests succeeded in those 17 s.
- **One machine, seed 9802.** A complete `audit/run` with 5 controllers.
- **`bench` on the same separate machines, seed 9803.** A new cluster with 600 switches, 700 requests/s and 30 port events/s for 160 s.
  4 switches and 3 links failed around two pauses of 12 s; the paused controllers owned at least 2 of those switches and 2 of those ports.
  Another switch failed while its owner, the leader, was cut off. All 5 then lost power, and one its disk. `check` found no violation in 116,528 calls
  and 323,126 packet traces, and no orphan rule or meter; P5 had 373 writes of evidence. No reservation stayed unrestored; 2,755 restorations
  had p99 1.2 s and at most 5.7 s. The longest gap in writes was 10.4 s.
- **Backup and restore, on one machine without load,** after a rehearsal without controller faults (seed 9800). All 291 reservations and all link
  bookings were equal, and 5 of 5 packets were delivered.
- **4 bursts of 900 reads of 2,400 links** at one controller, with R = 5. 1,238 replies were complete and labeled at most 499.8 ms. The other 2,362
  were `STALE_VIEW`, although the cluster was healthy. Whether the budget per tick was reached is unknown.

| Evidence count | 9801 | 9802 |
|---|---:|---:|
| P1 acknowledged reservations survive | 446,130 | 155,831 |
| P1 a write waits for the syncs | none | 18 |
| P2 linearizable; capacity | 37,251; 1,364,474 | 23,239; 68,125 |
| P3 one owner per epoch; fencing | 40,980; 2,788 | 6,193; 1,584 |
| P4 age label; link states | 15,396; 18,076 | 9,570; 3,679 |
| P4 a switch's pause; sessions | 1,603; 25,978 | 869; 9,523 |
| P5 minority writes; owners | 1,052; 422 | 705; 265 |
| P6 catch-up | 56,248 | 12,330 |
| Probes and final state | 13 | 638 |

### Gaps

- No check requires that a request to a healthy controller gets a complete reply.
- Not asserted: only a fresh report causes `DOWN`; restoration's limits of 2 s and 10 s for stale reports; a move keeps its meter id; a region read
  does not wait for an outside switch.
- Not run: a backup under load or of format 1, `--first-meter-id`, the rolling upgrade, and the simulator.
- The other [promises without an independent check](#promises-without-an-independent-check) remain.

## Repetition on ac3182a

No run violated P1 to P6, and none was repeated. Large replies now arrive complete. `test_checks.py` passed.

- **Separate machines, seed 9901.** 5 controllers with TLS on 2-core machines in 3 sites (round trips of 20, 42 and 60 ms, jitter) and
  720 switches, for 290 s, with quorum changes, drains, link failures and wide topology reads throughout. The faults were 6 partitions
  (the leader lacked a majority in the 2/2/1 one), 3 pauses (one of all 5) and 4 power losses (two of all 5; two followed by an old and an empty disk).
  Once, those two disks and 2 lagging controllers were cut off from the only current one; all 357 strong requests that they answered got `NO_QUORUM`.
  Minority sides completed 15 strong reads with `OK`, all within 0.45 s of the partition, which is less than a lease.
- **One 4-core machine, seed 9902.** A complete `audit/run` with 5 controllers.
- **`bench` on the separate machines, seed 9903.** A new cluster with 600 switches, 700 requests/s and 30 port events/s for 160 s, with 5 switch
  and 3 link failures, 2 partitions (one with the leader on the side of 2), a pause of 12 s, and power losses of 2 and of all 5 controllers, the last followed by an old
  and an empty disk. `check` found no violation in 124,747 calls and 268,627 packet traces; P5 had 742 writes of evidence. No reservation stayed
  unrestored; 4,722 restorations had p99 553 ms and at most 6.1 s. Writes stopped for 14.7 s at the full power loss, 12 s of them after the restart.
- **Complete bodies.** After the faults of 9901 and 9903, curl fetched topology, load, reservations, links, inventory, status, quorums, `/metrics`, and the
  page with its assets from every controller, over HTTP/1.1 and HTTP/2 with TLS, with 60 or 120 requests per connection. All 2,160 replies were complete, without a reconnection.
  Topology had up to 300 KB, load 829 KB and reservations 2.3 MB. The controllers' logs of both runs contain no exception.
- **`NO_REPLY` in 9901.** 334 of 339 overlap a fault. The other 5, among 35,580 requests outside faults, were closed connections within 0.7 s
  of the restart after a full power loss, probably opened before it.

| Evidence count | 9901 | 9902 |
|---|---:|---:|
| P1 acknowledged reservations survive | 311,407 | 351,285 |
| P1 a write waits for the syncs | none | 20 |
| P2 linearizable; capacity | 26,845; 851,093 | 31,738; 132,016 |
| P3 one owner per epoch; fencing | 42,734; 2,027 | 7,438; 2,224 |
| P4 age label; link states | 11,457; 22,046 | 10,728; 4,666 |
| P4 a switch's pause; sessions | 1,165; 27,844 | 1,007; 10,958 |
| P5 minority writes; owners | 788; 358 | 818; 333 |
| P6 catch-up | 10,025 | 14,123 |
| Probes and final state | 13 | 640 |

### Gaps

- `audit/run` still accepts `NO_REPLY` from a healthy controller; the body checks and the count above used scripts outside the repository.
  The 406 `NO_REPLY` outcomes of 9902 were not classified, and its logs, which a passing run deletes, were not searched.
- The `cluster_history` of 9903 has no entry for the full power loss, although its `timeline` shows the outage.
- Not run: one-way partitions, packet loss, and backup and restore. The other gaps of the previous audit remain.

## Repetition on c5e7e8d

No run violated P1 to P6, and none was repeated. The build was made before the commit, from a tree that differs from it in one line of `WriteScenariosTest`.
677d488 and 9432892 addressed the previous gaps about `NO_REPLY` and `cluster_history`: the check for complete replies had evidence in
10001 and 10002, and the `cluster_history` of 10003 shows the full power loss.

- **Separate machines, seed 10001.** 5 controllers with TLS on 2-core machines in 3 sites (round trips of 22, 40 and 58 ms, jitter, 0.2% loss on one pair) and
  720 switches, for 250 s, with quorum changes, drains, link failures and load reads of every region throughout. The faults were 5 partitions (one one-way, one 2/2/1;
  the leader lacked a majority in 3), one controller cut off from its switches and clients, 3 pauses (one of all 5), a kill and 3 power losses (one of all 5; two followed by old or empty disks).
  Once, an old disk, an empty disk and 2 lagging controllers were cut off from the only current one; all 377 strong requests that they answered got `NO_QUORUM`.
  Minority sides completed 3 strong reads with `OK`, all sent within 0.24 s of the partition. The cluster counted as healthy from 3 s after a partition or pause, and 20 s after a restart.
- **P4 while statistics requests replace echoes, in the same run.** 16 more switches reported the sampling time in microseconds as their byte counter, so each load reply shows its true age.
  Their 8 links changed state 1,863 times, and they saw 181 ownership epochs, while their load and topology were read continuously. At random, 4 of them delayed statistics
  for up to 2.5 s but answered echoes, 4 refused statistics, and 4 held all output for up to 0.9 s. No label was too small for 8,831 load values or 8,592 link states,
  and no session went backwards. With all labels halved, the same checks report 2,645 and 10 violations. In healthy periods, all 445 load reads of the two regions without faulty switches succeeded.
- **One 4-core machine, seed 10002.** A complete `audit/run` with 5 controllers.
- **`bench` on the separate machines, seed 10003.** A new cluster with 600 switches, 700 requests/s (4% load reads) and 30 port events/s for 140 s, with 6 switch
  and 2 link failures, a partition, a pause of 9 s, a kill of the leader, and a power loss of all 5 followed by an old disk. `check` found no violation in 104,157 calls
  and 251,850 packet traces; P4 had 8,158 link states of evidence, and P5 379 writes. No reservation stayed unrestored; 3,508 restorations had p99 674 ms and at most 8.3 s.
  The longest gap in writes was 10.0 s. The controllers' logs of 10001 and 10003 contain no exception.

**A single `load_mbps` value can be off by half.** The 16 switches transmitted exactly 8 Mbit/s. The replies had a median of 8.0, 98% of them 7.5 to 8.5, and extremes of 3.8 and 11.4;
112 of 8,831 were off by over 10%. The probable cause is that `LoadPoller` divides by the interval between its two requests, which differs from that between the switch's readings
if one request is delayed. No accuracy is promised.

| Evidence count | 10001 | 10002 |
|---|---:|---:|
| P1 acknowledged reservations survive | 300,110 | 266,929 |
| P1 a write waits for the syncs | none | 17 |
| P2 linearizable; capacity | 23,592; 925,205 | 27,488; 110,658 |
| P3 one owner per epoch; fencing | 43,787; 1,951 | 6,976; 1,912 |
| P4 age label; link states | 9,864; 14,224 | 11,066; 3,775 |
| P4 a switch's pause; sessions | 918; 18,738 | 1,132; 10,689 |
| P5 minority writes; owners | 896; 328 | 683; 297 |
| P6 catch-up | 11,684 | 13,421 |
| Complete replies from a healthy cluster | 15,880 | 1,726 |
| Probes and final state | 13 | 646 |

### Gaps

- `audit/run` does not compare the age of a load reply with its true age, and its switches never delay only statistics or refuse them; those checks used scripts outside the repository.
- Restoration was checked by its outcome only. No run counted searches, or forced one to fail in a view that was not current. The restoration of 8.3 s was not traced to a cause.
- Not run: `test_checks.py`, topology watches, backup and restore, and Open vSwitch. The other gaps of the previous audits remain.

## Old disks across membership changes

The audits above missed that release 0.1.0 can lose acknowledged writes. They restored old disks and changed members, but never restored a disk from
*before* a change, and never ran two processes of one member. The audit was therefore extended from the documents alone, by a model that
wrote none of the product.

| Promise | Check |
|---|---|
| An old disk revives no earlier membership, and a copied host completes no second quorum | The checks of P1, P2, P3, P5 and P6 during the groups `rollbacks` and `mixed`; one leader per term, and no fork alarm |
| A restarted process counts at once; after a reboot every status names the remedy; a duplicate process is named | `restart_bare_majority`, `clone_follower` |
| An interrupted membership change can be repeated, and the cluster recovers without an operator | After each round of `mix_faults` |
| An abandoned write undoes no later one | The id's history must be linearizable without it |
| `expected_revision` | One winner per revision, no write past a newer revision, and no false mismatch |
| `cancel_request_id` | Nothing finds the id after the release, and each `NOT_FOUND` of a reserve has a cause |
| A revoked token is refused, also on an old or empty disk | Every later call with it gets `UNAUTHENTICATED` or `NO_QUORUM` |
| Sessions by token or cookie never go backwards, and `inventory_age_ms` is true | `partition_views`, and the workload's sessions |

Each new check rejects a corrupted history in `test_checks.py`. Each new scenario fails on release 0.1.0, where a reboot is a restart and
a revocation is an edit of `tokens.json`:

| Scenario | Violations on 0.1.0 |
|---|---|
| `revive_old_membership` | 1,592 writes decided by the minority, two leaders in a term, and P1, P2, P3 and P6 |
| `roll_back_added_members` | 62 ids not linearizable, and P1, P3 and P6 |
| `clone_follower` | 91 writes decided by the copy's side, and P1, P2 and P3 |
| `restart_bare_majority` | No write for 30 s, and 2 survivors did not name `accept-disks` |
| `abandon_writes` | 6 of 12 ids were changed by the abandoned write |
| `revoke_token` | 75 of 288 calls were admitted |
| `partition_views` | No inventory age, and a false `NOT_FOUND`. No session went backwards in that run |
| `mix_faults`, 7 minutes from 3 members | P1, P2, P3 and P6 with both seeds |

The first version of the mix drew all faults independently, and **found no violation of P1 to P6 on 0.1.0** in 5 minutes. A revival needs all members of
one earlier membership to be old and cut off together, so that became a step of its own.

All three groups take over 11 minutes on 8 cores. `AuditTest` omits `rollbacks` and runs one round of the mix, which adds about 2 minutes to it.

### Defects

| Finding | Found by | Cause | After the fix |
|---|---|---|---|
| A controller without a clone exited as "replaced" | Reading, then a scripted simulation; 273,000 random seeds missed it | Two leaders named the same boot, and the earlier entry committed. The holder of the later one announced it as a replacement | The trace is in `DuplicateProcessScenarioTest` |
| A revoked token made strong calls up to 0.9 s after the revocation's reply | 3 of 13 mixed runs | The reply did not wait for a controller that was just removed or cut off | A targeted probe had 234 of 1,882 calls admitted before, and 0 of 1,882 after |
| `remove-controller` on a minority said `NOT_FOUND` for a new member | A probe; 10 other requests that depended on missed changes were refused correctly | It read the local members | `NO_QUORUM` |
| No leader was elected although all controllers ran | Simulator seed 120402380, 1 of 111,000 | A joining member had the newest log and could not campaign, and an uncommitted joint configuration needed its vote | The trace is in `MembershipScenarioTest`; 312,000 new seeds passed |

Four failures were defects of the checks:

- Replies of one revision differed in `faults`, which is documented as not replicated. Only that field is now omitted.
- The recording switch answered description and aggregate requests with an empty body, which OpenFlow does not allow. Two checks then had no evidence.
- A repeated `remove-controller` had to succeed, but rightly gets `NOT_FOUND` if the first attempt took effect. That is now accepted only after
  `OUTCOME_UNKNOWN`, and every member must still list the new members. The two failed runs had not recorded the first attempt's error.
- With seed 113023307, `Liveness` waited for controllers that a pending change then removed. It now first requires that change to end.

Beyond the assumptions, images of all 3 first hosts of 7 were restored with their membership records. Without a partition they caught up and gave no wrong
answer, 3 of 3 times. Behind one they answered from the past, as documented; after it they exited, the other 4 raised the alarm, and the documented remedy worked.

### Review of the changed tests

| Change since 0.1.0 | Verdict |
|---|---|
| `linearizability.py` lets a reserve with a `request_id` get `NOT_FOUND` | Right in kind, **not as strict**: it needed no cause. A new check demands one |
| `LinearizabilitySearch` let a resize that got `NOT_FOUND` take effect | **Not as strict**, since only a retry may. It now needs the error to say so |
| A repeated reserve must report its release; `reboot_all`; old disks with and without a reboot | Stricter |
| `ViewCheck` allows one outage once and checks ages on a minority; `FinalStateCheck` counts drop rules; `MinorityCheck` was split | Stricter; exact as before; equivalent |
| Two `DiskScenarioTest` traces pause the old leader and wait for discovery | As strict: `MutationTest` still requires each to catch its mutant |
| Three mutants may be caught by one more invariant each | As strict: each must still violate an invariant |
| `SimulationTest` lost the 200 runs that began without a snapshot, and gained 200 with two kinds of faults | Every invariant remains. Runs that draw from all faults were halved |
| `Liveness` restarts a process that has exited | As strict: `NoFalseAlarms` rejects any exit without a clone |
| `PeerProgressTest`, `ElectionScenarioTest`, `BootstrapScenarioTest`, `SpinModelTest` | The same assertions for new signatures, or more threads |

## Repetition on a959244

All seeds were new, and no run was repeated. P1 to P6 held in all 21 runs. **One reply carried another client's revision.**

- **Separate machines, seed 14000.** 7 controllers with TLS on 2-core machines in 3 sites (round trips of 22, 40 and 58 ms, jitter, 0.2% loss on one pair) and
  30 switches, for 280 s, with quorum changes, link failures and revocations throughout. With 3 members, a second host of one ran across a partition,
  before and after it replaced the first. The cluster grew to 7 during a power loss with an empty disk, and the first 3 returned behind a partition with their old disks.
  Then came process restarts of a bare majority, old images beside lagging members, a power loss of all 7 with 3 old or empty disks, a removal during a
  one-way partition with 3 old disks, and a pause of 3.
- **One machine each, 20 runs, seeds from 14001.** The group `faults` ran 3 times, `rollbacks` 5 times and `mixed` twice. 12 more runs of the mix, from 3 to 6 members,
  had 100 rounds and restored 46 earlier memberships.
- **Consensus simulator.** 215,000 seeds from 142,500,000 up passed, with 116 million operations checked.

| Evidence count | 14000 | The other 20 runs |
|---|---:|---:|
| P1 acknowledged reservations survive; one leader and no fork | 377,109; 3,100 | 4,999,938; 47,526 |
| P2 linearizable; capacity | 80,245; 249,364 | 1,251,453; 2,047,967 |
| P3 one owner per epoch; fencing | 9,600; 1,998 | 138,905; 30,599 |
| P4 link states; sessions | 9,181; 18,632 | 19,567; 44,445 |
| P5 minority writes; owners | 1,470; 819 | 43,469; 1,413 |
| P6 catch-up | 49,018 | 830,683 |
| `expected_revision`; `cancel_request_id` | 1,366; 723 | 25,550, **1 violation**; 13,758 |
| Abandoned writes; revoked tokens | none; 1,170 | 312; 17,616 |

With seed 14010, a resize to 8 Mbit/s committed as revision 2587. While it waited for its installation, other clients resized to 2 and back to 8, and its reply had
their revision, 2895. The guard had held, and the reply was a true state, but a client that takes its next `expected_revision` from it misses two writes.
`InstallTracker` took any record with the same bandwidth for a reroute.

2f80d8a fixes that, and changes no other product code. A probe that pauses the switches got the other revision in 6 of 6 replies before it, and in 0 of 6 after.
Four runs of 2f80d8a on one machine then passed every check: `faults` with 7 controllers (seed 15001), `rollbacks` (15002), and `mixed` from 3 and 5 members
(15003, 15004). The run on separate machines and the simulator were not repeated.

### Gaps

- Not checked: the `faults` of a reservation, the state `UNREACHABLE` in a session, topology watches, the end of a revoked token's streams, `accept-disks`, the upgrade
  from 0.1.0, backups, Open vSwitch, and more than 9 members.
- A reboot is a deleted runtime record, also on separate machines; the kernel's boot id never changed. A copied host was not combined with random faults outside the simulator.
- In the mix, owners on a minority side are not compared with those of the majority, which may be paused or restarting.
- Read, not reproduced: a follower that keeps receiving heartbeats but lags by over 3 s could admit a revoked token until it catches up.

## The log of decisions and direct notices

The write path was replaced: the leader decides each write once, a direct notice answers `INSTALLED` before the log has the confirmation, and readers wait or
supersede. The existing groups passed on it (`faults` on 40ea04b, `rollbacks` and `mixed` on 3835ab6), but their clients share links and ids, so they
cannot tell a false `NO_CAPACITY` or a stale link read from a race. They also never repeat a `request_id` after a later resize. The group `notices`
was added from the documents, by a model that wrote none of the product.

Each of its 12 additional clients is the only writer of one link direction, and so knows the exact answer to every call. Faults are not timed against a single notice.
Instead, syncs take 60 ms and the clients write continuously, so most faults of an owner or the leader catch some revisions between notice and confirmation.

| Promise | Check | Seeded bug in the product | Violations |
|---|---|---|---|
| (`revision`, `state`) never goes backwards in gets, repeated writes, pages and full states of watches, also relative to a running watch | `check_revisions` | Readers wait for no notice | 64 of 69,310 |
| A link read shows a confirmed release or shrink, unless 1 s has passed | `check_freed_links` | The same | 2 of 372 |
| Freed bandwidth causes no `NO_CAPACITY` | `check_freed_capacity` | Admission defers no refusal | 8 of 1,069 |
| A superseded `expected_revision` still matches | `check_exclusive_revisions` | Only the current revision matches | 12 of 222 |
| A retry takes effect once | `check_repeated_writes`; linearizability with the attempts of a `request_id` merged | Each call has its own history key | 37 of 47; 1 id |
| A definite error has no effect | `check_definite_errors`; linearizability | A resent proposal is answered with `NO_QUORUM` | 4 of 30; 5 ids |

`test_checks.py` also has corrupted histories for each. The three scenarios that `AuditTest` runs took 43 s.

Wrong guesses:

- One short scenario was expected to find every seeded bug. It missed the second and third rows, which took 60 s of faults: a call must overtake the confirmation on its way to the leader.
  The short run in `AuditTest` is therefore weak evidence for those two rows.
- A burst during stalled syncs was expected to get `OVERLOADED`. It got `NO_QUORUM` and `OUTCOME_UNKNOWN`. With syncs of 400 ms, over a third of it gets `OVERLOADED`.
- A first seeded bug for the last row turned each `OUTCOME_UNKNOWN` into a definite error. Two runs found one violation, of linearizability, since nearly every proposal is either decided in time or never.

### Review of the changed checks

| Change in 191ec18 | Verdict |
|---|---|
| The order of revisions includes pages and writes with `wait_for: COMMITTED` | Stricter |
| `expected_revision` also admits the next observed revision, if all other fields are equal | As strict as a client can be: one winner per revision still holds. It did not demand that the superseded revision matches; `check_exclusive_revisions` does |
| A watch must be complete up to the highest revision that it has seen, instead of its `resume_index` | Necessary, since revisions are no longer log indexes, but **not as strict**: an empty full state passed, and that corruption was removed from the self-test. A full state must now hold what was acknowledged before its stream began, and the corruption is back |

### Rules that are rewritten in an upgrade

[log-migration.md](log-migration.md) reports seven violations of `F3 no valid rule removed` after an upgrade. To find their cause, five controllers of 0f80cf2 with 300 switches were killed
30 ms apart at 1,000 requests/s, and started with the new version. The control was a second kill and start of all five in the same run. The packets of 500 unchanged reservations were traced throughout.

| New version | Rules of the 500 | Rewritten by the upgrade | Rewritten by the second start | Traces, all delivered | `check` |
|---|---:|---:|---:|---:|---|
| 40ea04b | 3,013 | 3,013, within 2.8 s | 0 | 838,500 | No violation in 74,732 calls |
| c9291bd | 3,038 | 3,038, within 0.8 s | 0 | 1,232,500 | No violation in 75,129 calls |

The cause is the [documented conversion](overlapping-matches.md#rules-of-release-010): the first owner overwrites every rule of 0.1.0 in place. Paths, labels, cookies and rates stay;
the rules that output on a link get queue 1, and meters get the new burst. `check` counts a rewritten rule only if it traced the reservation afterwards and a still later reply had the
revision from before the upgrade. That is rare, and did not happen in these two runs. Of the seven, `check` prints five; they belong to two reservations that were read just after the conversion. The
product is right, and `check` can report this on any history that spans the upgrade.

### Repetition on c9291bd and ac80d21

All seeds were new, no run was repeated, and none of the 37 checks found a violation. ac80d21 adds one fix of the leader's path search.

- **One machine, c9291bd, seeds 17001 to 17003:** all four groups.
- **One machine, ac80d21, seeds 18001 and 18002:** `notices`, `faults` and `mixed`.
- **Separate machines, ac80d21, seed 18200.** 5 controllers with TLS on 2-core machines (round trips of 3, 24 and 44 ms), 42 switches, and the clients of `notices` for 85 s. The faults were a power loss of 3,
  a 2/3 partition, a power loss of all 5, a power loss with empty disks on 2, and a one-way partition. Every restart counted as a `rollback`. A similar run on 3835ab6 passed too.

| Evidence count | c9291bd | ac80d21 | Separate machines |
|---|---:|---:|---:|
| P1 acknowledged reservations survive | 408,498 | 284,536 | 44,658 |
| P2 linearizable; capacity | 116,091; 189,879 | 74,297; 122,474 | 21,573; 46,936 |
| P2 revisions and `INSTALLED` | 599,871 | 360,484 | 78,873 |
| P2 freed bandwidth in link reads; in reserves | 1,244; 2,906 | 306; 811 | 498; 1,602 |
| P3 one owner per epoch; fencing | 16,773; 3,762 | 11,847; 2,530 | 2,152; none |
| P4 age label; link states; sessions | 26,021; 7,024; 15,439 | 19,697; 6,241; 15,694 | 2,367; none; none |
| P5 minority writes; owners | 1,044; 448 | 821; 305 | 669; 49 |
| P6 catch-up | 28,902 | 20,569 | 5,594 |
| Definite errors; repeated writes | 1,507; 2,800 | 2,077; 695 | 191; 1,073 |
| Revisions superseded after `INSTALLED`; writes that expected one and succeeded | 26; 16 | 23; 11 | 31; 19 |

### Gaps

- The audit's clients are closed-loop and make a few hundred calls per second. The bursts were shed by the origin's queue; no reply in the histories examined came from shedding at the leader.
- The histories examined reached neither documented case of a confirmation that takes over 1 s: a link read with `retiring_mbps`, or `OVERLOADED` for an unconfirmed release.
- Not checked: the waits of backups and inventory changes for a notice, exclusive paths of more than one link, `MultiplexCalls` outside the upgrade runs, and Open vSwitch. No scenario targets the fix in ac80d21.
- `mixed` ran one round per commit. The other gaps of the previous audits remain.

## As built at commit 9f978fd3

### The audit

`audit/` is a second client and checker. It uses only HTTP, gRPC, OpenFlow, the command line and the documented files, and shares no code
with `bench` or `check`. It needs `/usr/bin/python3` with grpcio and grpcio-tools (Debian: `python3-grpcio`,
`python3-grpc-tools`), and for a local run a C compiler.

```sh
audit/run [--seed N] [--duration SECONDS] [--controllers N]   # four local clusters in turn; about 12 minutes
audit/run --group mixed --duration 600 --seed N               # 10 minutes of mixed faults
audit/run --only faults --duration 0 --scenario slow_disks    # one scenario; --help lists them
audit/run --url URL... [--token-file FILE --authority PEM] --duration SECONDS --history history.jsonl
audit/run --check history.jsonl faults.jsonl
python3 audit/test_checks.py                                  # each check rejects a corrupted history
```

`AuditTest` runs the last command, and with `--duration 0` each scenario of the groups `faults` and `mixed` once, and three of `notices`.

The latest audit, of commit ac80d21, found no violation. It ran `faults`, `mixed` and `notices` on one machine, and the clients of `notices` on separate machines,
with TLS, partitions, power losses and empty disks. `rollbacks` and an upgrade from 0.1.0 under load passed on c9291bd, which lacks only one fix of the leader's path search.

A local run first probes a healthy cluster: paths against a shortest-path oracle, races for the last capacity,
retries, paging, inventory changes, public names and bad input. It then records concurrent clients, with half of their calls
over gRPC. They race on the same ids, with and without `expected_revision`, cancel reserves that arrive late, keep view sessions
with tokens and with cookies, and resume watches on other controllers. Each group of faults has a cluster of its own:

| Group | Target | Faults |
|---|---|---|
| `faults` | Controllers | Killed, paused and partitioned, also while they hold abandoned writes or miss an inventory change; all restarted or rebooted; a drain on the minority side; quorums pinned at random |
| | Members | One is added while the leader dies; the leader is removed and added again |
| | Disks | Wiped, old or corrupt, also the only reachable copy of the newest writes; syncs of 400 ms, with an election |
| | Wall clocks | Steps of 10 ms to 12 days in both directions, during a link failure and a partition |
| | Network | Links and switches fail; one switch pauses repeatedly for 0.2 to 0.9 s |
| `rollbacks` | 3 members | A copy of a follower's host runs on the other side of a partition |
| | 7 members | The first 3 return behind a partition with their disks from before the growth. With 3 dead, survivors restart and reboot |
| | 9 members | The previous 7 return without the last two additions, while one new member is paused |
| `mixed` | Tokens | Clients keep using revoked tokens, also at controllers that return with old and empty disks. This cluster uses TLS |
| | 3 to 7 members | Each round overlaps one membership change with random restarts, reboots, kills, pauses, hung disks, partitions, and old or empty disks, with and without the [two records](../docs/storage.md#records-outside-the-data-directory). Some rounds first restore and cut off an earlier membership. Removed controllers keep running. The faults stay within the [assumptions](../docs/guarantees.md#assumptions) |
| `notices` | Ingress owners and the leader | With syncs of 60 ms, they are partitioned, killed or paused between an installation and its confirmation. The leader is drained, and is cut off just after a burst has overloaded a follower |

In the group `notices`, 12 more clients each fill, shrink and free a link direction that nobody else uses, so they know what every reply must say. After each write they
read, list, start a watch or repeat an earlier `request_id` on other controllers. With `--url`, these clients run on the links of switches named `exclusive-*`, which need 1,000 Mbit/s and a delay of 1 us.

A library that is preloaded into the cluster's processes injects the clock steps and the slow or hung syncs; the machine is not
affected. The audit prints each check with its evidence count, and exits with 1 on a violation.
The seed fixes the topology and the random choices, but not the timing.

The cluster counts as healthy during probes without faults, for 0.5 s after all controllers are ready again, and while the final state
is read. A refused or closed connection, a reset stream or a truncated body is then a violation. A client timeout (8 s) is not,
since a busy machine can cause one; neither is the failure of a connection that has had no reply since the last fault.

The audit checks less than is promised in these respects:

- P2: link bookings are compared with the capacity throughout, but with the reservations only in a healthy cluster.
  Of ownership reads, it checks that an epoch has one owner and never decreases.
- P4: it reads one switch at a time. It checks the age of a read that waits for a late switch, but not that the read waits.
- P6: it sees answers and each controller's leader, not votes. Several scenarios leave a quorum running without the newest writes.
- It does not check the `faults` of a reservation or the link state `UNREACHABLE`, and causes no [fork](../docs/guarantees.md#what-cannot-be-detected).
- It does not alter the rate of a monotonic clock or drop unsynced writes, as the simulator does, or watch the topology.

With `--url` the audit injects no fault. List all controllers, run no other writer, and end all faults before the
duration does; the audit then releases its reservations. Checks that need to know the faults print `no evidence`.
For P5, P6 and complete replies, write the faults and the healthy periods in Unix seconds of the audit's host, with one record for each
side that lacks a majority, and merge them with `--check`:

```json
{"op": "minority", "outcome": "OK", "start": 1800000000.0, "end": 1800000009.5, "urls": ["https://host4:7500"]}
{"op": "rollback", "outcome": "OK", "start": 1800000020.0, "end": 1800000020.0, "url": "https://host2:7500"}
{"op": "healthy", "outcome": "OK", "start": 1800000030.0, "end": 1800000060.0, "urls": ["https://host1:7500", "https://host2:7500"]}
```
