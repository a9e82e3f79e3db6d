# The reproductions of earlier bugs, on 0.4.0

**Question.** Independent testers left 143 scripts that show bugs of earlier releases on real processes. Does any of those bugs show on the release candidate, ffb99fb0?

**Answer.** No new loss, leak or wrong answer showed. One outage is a regression, [OUTAGE-480](bugs/OUTAGE-480-full-source-restores-nothing-after-upgrade.md).
The runs also showed [OUTAGE-481](bugs/OUTAGE-481-restored-paths-alternate-with-down.md) and [MINOR-482](bugs/MINOR-482-log-blames-a-pin-that-does-not-exist.md). All verdicts are model-labelled.

| | Passed | Bug shown | Set-up failed | Not run |
|---|---|---|---|---|
| First run | 115 | 12 | 16 | 0 |
| After the repairs and reruns below | 136 | 7 | 0 | 0 |

## Method and limits

Each script ran its default variant, 9 to 14 at a time on 12 saturated cores. Most passes are single runs, and no script was rerun on its old release to prove that it still detects its bug.
A saturated host can hide a race. Bugs without a script, NEW-6 to NEW-10 among them, were not tested.

A copy of the harnesses got these changes: it issues the shared switch certificate that `init` no longer writes, compiles the imports of `reservation.proto`, and imports the gRPC client from `harness`.
To save CPU time, four more harnesses limited the JVM to its first compiler from about the 30th script on.

## Scripts that said that their bug shows

| Bug and script | Verdict | Evidence |
|---|---|---|
| OUTAGE-11 `upgrade_stalls_on_full_table` | **Regression**, OUTAGE-480 | Fails 3 of 3, and passes on 0.3.0 |
| LOSS-9 `earlier_membership_forks_log` | [Assumption](../docs/guarantees.md#what-the-operator-must-ensure) | A cut-off quorum of old images. After the heal it exits, and the others report the fork |
| LOSS-16 `takeover_deletes_foreign_meter` | Outdated expectation | Unused [meters from id 101](../docs/data-plane.md#meters) are now deleted, as the upgrade steps say. Meter 50 remains |
| WRONG-4 `topology_is_old_or_goes_backwards` | Outside P4 | The client sends no `session_token`, and passes with one. The removed link is refused with `STALE_VIEW` |
| SECURITY-10 `shared_switch_certificate_claims_any_dpid` | [Documented](../docs/tokens.md#certificates) for `--any-dpid` | Passes with a certificate for another dpid. The removed controller reads no hashes in either case |
| OUTAGE-24 `standard_client_hangs_on_paused_controller` | [Documented](../docs/api.md#limits) for a default gRPC channel | Passes with round robin and keepalive |
| MINOR-6 `inner_tag_loses_dei` | [Known issue](../docs/known-issues.md) | The same symptom as its expected failure |
| NEW-5 `grpc_status_codes_differ_from_specification` | Outdated expectation; passes | The reserve now ends within the deadline of 200 ms. With 5 ms it gets `DEADLINE_EXCEEDED` |
| SECURITY-6 `restore_reuses_binding_label` | Outdated check; passes | It summed all rules of the destination, static ones included. The MPLS rules count none of the lost label's packets, and do count those of the new label |
| OUTAGE-19 `rereserve_stops_deletions` | Outdated check; passes | It took all rules but the steady ones for the clients'. It now selects theirs by address |
| OUTAGE-12 `full_table_blocks_unrelated_writes` | Saturated host; passes | The first reserve took 1.83 s against a limit of 1.5. It passed unchanged on less busy cores |
| OUTAGE-24 `adjacent_silent_controllers_exhaust_timeout` | Saturated host; passes | 1 of 42 commands timed out, with 21 controllers on four shared cores. Alone, on c6b5e2af, none failed and the slowest took 4 s |

## Scripts whose set-up failed

All pass after the change.

| Bug and script | Cause | Change |
|---|---|---|
| LOSS-1 `even_cluster_forks_with_second_processes`, LOSS-2 `abandoned_inventory_change_undoes_later_writes` | They started before the repair of the schema's imports | None |
| LOSS-4 `pause_backlog_outlasts_abandoned_write_fence` | Its resizes need exactly the ring's capacity, and the last got `NO_CAPACITY` | Four times the capacity |
| SECURITY-3 `lagging_follower_accepts_revoked_token` | The follower never lagged, probably because the repetitive inventory compresses | Random names, and 600 kbit/s instead of 2,000. SECURITY-2 shares that writer, and passes with it too |
| SECURITY-7 `replaced_switch_repeats_epochs` | `status` now lists the drained member | Cancel the drain |
| SECURITY-9 `malformed_peer_message_stops_cluster` | Peer protocol 2 | Protocol 4 |
| WRONG-10 `replies_precede_datapath` | `MATCH_CONFLICT` | `allow_overlap`, without megaflows, as Open vSwitch 3.1 requires. The case with megaflows is therefore not covered |
| CRASH-1 `oversized_view_message` | A timeout under load; then, its minimal switches return no probes, which `status` lists | Wait for a fresh view instead of no problems |
| CRASH-2 `restoration_exhausts_heap` | A reserve kept failing, probably at the lower state limit of a 256 MiB heap | 12,000 reservations instead of 20,000 |
| CRASH-5 `timed_out_listings_leak_pages`, CRASH-6 `cancelled_watches_leak_records` | That limit, about 9,400 here | 9,000 instead of 10,000 |
| CRASH-8 `switch_removal_with_watchers_exhausts_heap` | That limit, 17,699 | 17,000 instead of 23,000 |
| CRASH-8 `watchers_exhaust_heap_on_switch_removal` | That limit, 6,898; then six trials exceeded the runner's timeout | 6,000 instead of 10,000, in three trials |
| OUTAGE-5 `relay_pair_partition` | Draining two of three members is refused | Move the leader by single drains |
| OUTAGE-11 `restoration_deadlocks_on_full_egress_table` | Five entries no longer hold the static rules | Set that limit after the reserves |
| OUTAGE-24 `java_client_hangs_behind_proxy` | haproxy was missing | Provide it |

## Wrong guesses and leads

- SECURITY-3's writer lost its connection in the first two runs, which looked like a crash. That was the harness stopping the cluster after its timeout.
- In its third run, on four saturated cores, the cluster held repeated elections and made little progress for over a minute, although only the link to one follower was limited.
  The same script on less busy cores passed in 38 s. The cause was not isolated.
