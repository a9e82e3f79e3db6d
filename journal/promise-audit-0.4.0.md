# The promises of 0.4.0, checked against recorded histories

**Problem.** The last independent check of histories predates two-way and protected reservations, preemption, edits, drains and tenants. No tester had reached the write rate at which the
[log's batches grow](peak-batching.md). A model that wrote none of the code listed the promises of the requirements and the manual, and checked commit ffb99fb0 against them.

**Result.** No loss, leak or wrong answer. One sentence of the manual was incomplete. The runs are short and small, and [many promises had no evidence](#promises-without-evidence).

## Runs

All used unchanged controller and emulator processes on 4 to 12 cores of a host with a load average of 70 to 100. The checkers are Python programs that share only the schemas with the product. They are not in this repository.

| Series | Seeds | Controllers | Load | Faults |
|---|---|---|---|---|
| General | 4604 to 4607 | 3 to 5, up to 40 ms apart | 390 s; 40,051 write attempts on contended ids, bursts of 30,000 reserves, inventory changes, watches and backups | 102 |
| Features | 4611 to 4615 | 3 or 5, up to 60 ms apart | 445 s; 27,346 writes of 36 ids on nearly full links, with all new features, two quotas and constant drains | 118 |
| Rate | 4621 | 5 in 5 regions | `bench` at 12,000 requests/s for 55 s: 10,173 writes/s, and up to 14,786 in a second | The leader is killed, cut off, paused and wiped; a spine fails |
| Overload | 4622 | 3 in 3 regions | 20,000 requests/s, a fifth each two-way and protected, three priorities: 4,693 writes/s, and 65% of the requests got `OVERLOADED` | The same |
| Tokens | | 3, with TLS | 550 tokens of two tenants created, used and revoked | 7 |
| Switchover | | 3 | A two-way protected reservation | Its link fails 0.1 to 6 s after two controllers are paused or killed; 6 trials |

The random faults overlap: kills, pauses, reboots of one host or all, wiped, old, corrupt, slow and hung disks, full, partial and one-way partitions, loss, delay, cuts from the switches, pinned quorums, and failed links and switches.
Two later runs with 5 controllers, which no figure below includes unless it says so, found nothing more: general seed 4608 with 25 faults, and feature seed 4616 with 25.
The batch interval has no metric. That the rate run extended it is inferred from its write rate, since the extension starts near 3,500 writes/s.

## Evidence

Each figure counts comparisons that held. "Rate" sums the rate and overload runs, whose histories passed both `check` and a second checker. Its figures are those of the second one, unless marked.

| Promise | General | Features | Rate |
|---|---|---|---|
| P1, P2: acknowledged writes stay, and reads are linearizable | 148,313 | 192,773 | 749,571 replies; 918,538 absences |
| P1: a refused write has no effect | 9,595 | 7,834 refusals | Part of the row above |
| P2: no link is overbooked, in link reads | 60,964 | 121,088 | 312,690 |
| P2: nor in listings, with reverse directions and standby paths | 29,428 | 188,350 | 7,016 at the end |
| P2: nor by the meters of traced packets, during preemptions too | | 278,987 | |
| P2: owner reads are linearizable; a listing has each id once | 13,143; 32,548 | | 40,543 (`check`) |
| P3: one owner per epoch | 14,722 | | 40,543 |
| P3: switches accept only the newest owner's commands | 1,014 | | 7,315 (`check`) |
| P4: the age is at most 500 ms | 17,494 | | 20,136 |
| P4: the age is true, for link states and load | 52,920; 18,171 | | 14,793 (`check`) |
| P4: a session never goes backwards, for link states and load | 52,920; 157,994 | | 11,877 (`check`) |
| P5: a minority acknowledges no write; its leases expire | 242; 156 | | 6,500 (`check`) |
| P6: all recover unaided, and then agree | 49 | 63 | 2 wipes |
| (`revision`, `state`) never decreases | 91,740 | 135,033 | 749,571, for revisions |
| Traffic flows after `INSTALLED`, and stops after `confirmed: true` | 4,186; 1,388 | 18,160; 5,956, in both directions | |
| F1: no loop, black hole or wrong delivery | 62,928 | 267,645 | 233,229 traces (`check`) |
| Attempts have one outcome; `expected_revision`; cancellations; abandoned writes | 3,482; 5,200; 689; 310 | | |
| Watches and backups are prefixes of the log | 30,456; 171 | | |
| Outcomes under overload are true | 294,424 | | Part of the first row |
| `NO_PATH` and `NO_CAPACITY` are justified; a request that fits succeeds | 1,573; 3,031 | | 753 (`check`) |
| An edit applies entirely or not at all | | 15,443 replies, and the first row | |
| Paths meet their delay bound and exclusions | 15,880 | 19,502 | |
| A standby path shares no link, transit switch or risk group | | 3,618 | |
| Only lower priorities are preempted: none of the `PREEMPTED` had priority 0 | | 540 | |
| Finally `INSTALLED`, or `DOWN` without a path, even by preemption | 187 | 127 | |
| Quotas hold; usage is linearizable; `QUOTA_EXCEEDED` is justified | | 9,512; 4,728; 5,138 | |
| Drains are linearizable; new paths avoid them; no packet crosses a completed one | | 2,917; 2,051; 43,993, and [two exceptions](#alarms) | |
| No booking leaks | 1,462 | 860 | 9,600 |
| No rule or meter remains after the last release | | 5 runs | |

Of 1,650 writes and linearizable reads with a revoked token, none succeeded: 1,573 got `UNAUTHENTICATED`, and the others `NO_QUORUM` or no reply. All 1,420 reservations that tenants listed were their own,
and none of 550 requests each for the topology or for priority 1 succeeded. In all 6 trials without a majority, both directions were on the standby path 0.7 s after the failure, and the promotion was logged later.

## Alarms

| Alarm | Cause |
|---|---|
| In seeds 4612, 4614 and 4616, a reservation of low priority appeared on a drained link that was already empty, and stayed for 0.2 s or more | By design: a victim of a preemption is placed like a broken path. That each was a victim is inferred from the listings and the concurrent writes of higher priority; the event log was not kept, and in 4616 no read saw the path before the move. In the last two cases `drains` was read in time to name it. Three control runs with equal priorities and no faults had no case in 1,676 new paths and 30,697 traces, which is too few to exclude another cause. The manual stated this exception only for broken paths, and now names victims too |
| Backups have equal labels on a link, and ingress rules seem to lead nowhere | The older checker predates [shared segments](shared-segments.md). Its three checks that follow dumped tables, and the one of labels, were dropped or reduced to the meters. Traces replace them |
| A sole writer's bookings or revision changed without a write | Paths now return to better routes, and are reinstalled. That check skips a reservation that the cluster has changed |
| A topology watch repeats a link's state | The recording lacked the new fields `verification` and `verified_mtu` |
| `PORT_TOO_SLOW` at the end | The script raises capacities above the emulated port speed |

On a corrupted history, 66 of the 68 general checks with evidence in seed 4606 failed, as they should. The corruptions of the other two, for backups' bookings and final meters, no longer apply to the reduced checks.
The feature checker found each of five corruptions. The second checker of the rate runs was not tested that way, and it reads the record of `bench`, so it trusts the Java client.

## Promises without evidence

This audit says nothing about the following. [guarantees.md](../docs/guarantees.md) names the project's own tests for most.

- **Scale:** 48 controllers and 30,000 switches, and the three failures at their stated sizes. The most were 5 controllers and 600 switches, with no storm.
- **Storage and membership:** a real power loss, which drops unsynced writes; a full disk; membership changes and disks from before one; forks; restores; `accept-disks`; upgrades.
- **Environment:** clock steps and drift, DNS failures, malformed bytes, and real Open vSwitch.
- **Requests:** fences, the 15 minutes of the memory of requests, long polls, `id_prefix`, dry runs of reserves, the figures in refusals, `usage` and `simulate`.
- **Services:** limits of access ports, rules and meters; `MATCH_CONFLICT`; VLAN translation; MTUs; excluded regions; that a refusal of an edit, or of a two-way or protected request in the feature runs, was justified.
- **Protection:** that the lowest priorities are preempted first and the highest restored first; that a victim's priority is strictly lower, other than for 0; the 10 s and two minutes for a new standby path or a return.
- **Maintenance:** that drains survive backups and loads; `discover`; that a removal is refused exactly if a detour is missing.
- **Tokens:** endpoints, changes of quotas under load, the 250 ms for streams, revoked writes that were already received, `token recover`, and certificates.
- **Liveness:** that a dead controller loses its switches in 2.5 s. That a majority keeps committing was compared only 4 times, in seed 4608, since few faults were long and isolated enough. The longest gap in writes of the rate runs was 975 ms.
