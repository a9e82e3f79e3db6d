# Recording and checking histories

## Problem

Every performance figure needs a history that passes `check`. So recording must keep up with 40,000
requests/s, and checking millions of calls must take seconds. The restorer changes paths and states
without any client call, and the checker must never report a correct run.

## Choices

| Question | Options | Choice |
|---|---|---|
| File format | JSON Lines; delimited protobuf with switch indexes | Protobuf: about 100 bytes per entry. JSON was not built; `check --print` gives text |
| Linearizability | One search over all ids; one per id | Per id, since linearizability is local. Capacity, the one constraint across ids, has its own checks |
| Value of a reservation | With path and state; only the request body and bandwidth | The latter, because restoration is a write that no client sees. A separate check orders revisions and requires one path per revision |
| Capacity from replies | Count a path from its reply to its release; count it between two replies with one revision | The latter. The former reports false overbooking after any reroute |
| Orphan rules | Compare every rule; count rules per switch | Count. Every reservation is traced along its path, so a switch with the expected count has no other rule |
| Removal of valid rules | Read the emulators' command log (over 100,000 events/s at the target rate); compare rule times | Rule times: a rule written after its revision was reported as installed had been removed or overwritten |
| Workload | Fixed in advance; aware of outcomes | Aware of outcomes, so that writes hit live reservations and runs repeat on one cluster. This biases the comparison of accepted bandwidth, so `bench trace` exports a fixed one |

## Wrong guesses

- The first session check kept a lower bound on the *time* of each link's report. A seeded bad history
  passed it: within a change's uncertainty interval both states are possible, so a session could step
  back any number of times. It now keeps the *version* of each port.
- A link is not one register. Each end reports by itself, so one outage may rightly show as down twice
  in one session. The check keeps the Pareto-minimal pairs of port versions.
- The client avoids controllers that are not ready, so the workload gives almost no evidence about a
  minority side or a resumed controller. Single attempts at random controllers supply it.
- The first default bandwidth (mean 320 Mbit/s on the 30,000-switch Clos network) filled 12 link
  directions and refused 1 request in 200,000. 600 Mbit/s filled 48 and refused 0.6%; 1,200 filled
  212 and refused 3.8%. The default now gives about 560.

## Cost

On a shared 32-core machine, against a stub server on 48 ports that answers at once, with history:

| Measure | Result |
|---|---|
| Offered 40,000 requests/s for 40 s | 39,990/s completed, about 3 cores; schedule lag p99 1.0 ms |
| G1 against ZGC for `bench`, one run each | p99 through the stub 12 against 36 ms, 81 against 94 s of CPU. G1 stays |
| `check`, 1.93 million calls and 290,000 traces (233 MB) | 10 s |

## Peers

Five members, 200,000 reservations on the 30,000-switch Clos network, Zipf 0.8, 4 s trials, one run on
the same shared machine: etcd 3.4 sustained 1,351 writes/s (p99 47 ms) and ZooKeeper 3.9 3,428 (p99
15 ms). The busiest link direction is in 2.8% of the writes, and compare-and-set admits about one
write per link and commit latency. Just above that rate both collapse into conflicts (etcd: 263 to
433 writes/s at 1,500 offered), so the limit is contention and not raw commit throughput.

## First finding

With 4 of 9 controllers cut off and no link failed, 182 feasible writes got a final `NO_PATH`.
Switches connected only to the minority were `UNREACHABLE`, and the path search treated their links
as down. No check reported it; the outcome counts did. The search now answers `STALE_VIEW`, which the
client retries, and the check "justified NO_PATH" fails on that history.

## Evidence for P5 and NO_PATH

On separate machines, neither check ever had evidence. `bench` sent writes to a minority only if it had made the
partition itself, a failed call did not name its controller, and every generated delay bound is feasible.

| Option | Verdict |
|---|---|
| Tell `bench` the partition times | They are known only afterwards |
| Send feasible reserves to all controllers all the time | They take capacity, and so change the outcomes of a trace |
| Name the controller of a failed call | Done, but the client leaves a cut-off side after one failure |
| Send reserves that cannot fit to all controllers | Done. A bound at or 1 us below a link's delay tests both refusals at their boundary, and a minority must give neither |
| Send feasible reserves to controllers whose last probe found no quorum | Done. Only these can show a wrong acknowledgement |

The file format is unchanged.

## The CPU time of bench

In the one-machine comparison `bench` competes with the cluster. A profile at 3,000 requests/s with a history (3,000 switches,
3 controllers, seconds 3 to 15 of the load) showed 55% in the JIT compilers, 25% in the client's I/O threads and 8% in
the dispatcher. No method of `bench` had over 3%; writing the history had 0.5%. Each trial starts a new JVM and lasts 13 s,
so the optimizing compiler never repays its cost, while the peers' clients stay in one warm JVM.

| Compiler of `bench`, alternately, 11 s of load | CPU seconds, start-up and final audit included |
|---|---|
| Default | 28.9, 34.4, 37.4 |
| `-XX:TieredStopAtLevel=1` | 13.1, 21.8, 21.7 |

The machine was shared and heavily loaded, and the first run of the second row had timeouts. The comparison now starts
`bench` with that option. The launcher's default stays, since long runs at high rates do repay the compiler. The effect on
the comparison's result was not measured.

## Latency on healthy links

**Problem.** The storm target compares requests on healthy links with calm ones, and `bench` reported only all requests.

| Option | Result |
|---|---|
| Exclude a write only while a link of its path is down or flapping | The calm phase would keep the long paths that the storm phase loses, which flatters the ratio |
| Classify from the history afterwards | Needs `--history`, whose probes change the load |
| **One set of links for the whole run** | Chosen. A bit test per hop. The element of a `busiest-` failure is unknown in advance, so earlier writes are retained and classified at the end |

A storm named links by their inventory index, and the emulators read that as an index into the topology file. They differ after
`topology remove-link`, so `FlappingLinks` now converts them.

## As built at commit 9f978fd3

### Writes on healthy links

A link is *disturbed* if the run flaps or fails it, or a switch at its end, at any time: through `--flaps`, `--fail`, a trace's
`link_down` or `switch_down`, or `--watch-events`. The same set applies to every phase, also before the failure.
The share of such writes is still higher in a storm, since new paths then avoid those links. Without a disturbed link, the two keys have no samples.

| Successful write | Is on healthy links if no disturbed link is on |
|---|---|
| Reserve | The path in its reply |
| Resize | The last known path, and the path in its reply |
| Release | The last known path |

The last known path comes from the initial listing, the previous write, or the restoration after a failure. `bench` does not follow
restorations in a flap storm, so the next write of such a reservation is left out. So is a write with an unknown or empty path.
Refusals and timeouts have no path: read `outcome_counts` and `failure_ms` beside these keys. Until the element of a `busiest-` failure
is selected, `bench` keeps about 100 bytes per write.

A process knows only its own failures. If another one runs the storm, give both the same `--seed` and `--flap-links N`: without `--flaps`,
that option only marks the links as disturbed.

### Checks

With `--history`, `bench` also traces up to 2,000 packets per second, copies the emulators' port and role
logs, and audits the idle cluster at the end. Since the client avoids unhealthy controllers, `bench` adds single
attempts at random controllers: strong reads, and 10 reserves per second that must be refused and book nothing.
Controllers that are cut off by `--faults`, or whose last attempt found no quorum, also get feasible reserves of
1 Mbit/s, which are released at the end. These requests are in the history and not in the report.
`check` prints the evidence of each check, since a
check without evidence proves nothing, and exits with 1 on a violation. `check --print` shows the
entries; [history.proto](../bench/src/main/protobuf/history.proto) defines them.

| Check | Violation |
|---|---|
| P1 durability | The final listing contradicts the calls on an id |
| P2 linearizable reservations | No order of an id's calls explains their results. A write with `OUTCOME_UNKNOWN` may apply once, at any later time, or never |
| P2 revision order | The pair (revision, state) goes backwards, or a revision has two paths or bandwidths |
| P2 paths and delay bounds | A path is not a simple path of the topology, or misstates or exceeds its delay |
| P2 justified NO_PATH | Links that never failed form a path within the bound of a reserve that got `NO_PATH`; up to 200 are sampled |
| P2 justified NO_CAPACITY | No path of the topology is within the bound of a reserve that got `NO_CAPACITY`; up to 200 are sampled |
| P2 capacity | A link read, or the paths that replies prove were held together, exceed a capacity |
| P2 linearizable owners | An epoch is read after a higher one was read or accepted by the switch |
| P3 | An epoch has two owners, or a switch accepts a command from a non-master or an older generation |
| P4 | An age exceeds 500 ms; a link was not in the reported state within the age; a session goes backwards, or sees one outage twice; a minority understates `inventory_age_ms` or answers `UNREACHABLE` |
| P5 | A controller without a majority acknowledges a write, or gives a definite refusal such as `NO_CAPACITY`, during a partition from `--faults` or `--partition` |
| F1 | A packet loops; an installed reservation's packet, in either direction, matches no rule, leaves at another port, or meets a gate on a link that never failed; or a reply says `INSTALLED` before the flow cache forwards by the ingress rule. A switch is exempt for 10 s after its restart |
| F3 | A rule of an unchanged reservation was rewritten after it was reported as installed, other than by the one conversion of a rule of 0.1.0 |
| final | A packet leaves its committed path, or a switch has a rule or meter that no path uses, or a link an extra booking or a gate while it is up. Rules and gates are checked only if every switch is up |

A controller that answers from an old or empty disk (P6) violates one of the P1 and P2 checks.

### Report

Each latency is `{p50, p99, max, count}` in milliseconds.

| Key | Meaning |
|---|---|
| `operations_per_second`, `writes_per_second` | Successful ones; `requests_per_second` counts every outcome |
| `outcome_counts` | `OK`, `NOT_SENT`, or the error reason |
| `commit_ms` | Successful writes with `wait_for` `COMMITTED`, a random `--committed-share` of all |
| `install_ms` | The other successful writes; `not_installed_count` of them returned another state |
| `healthy_commit_ms`, `healthy_install_ms` | The subsets of those two [on healthy links](#writes-on-healthy-links) |
| `refusal_ms`, `failure_ms`, `write_ms` | Definite refusals such as `NO_CAPACITY`; timeouts and unavailability; writes with any outcome |
| `read_ms`, `view_read_ms` | Linearizable reads; topology and load reads |
| `view_age_ms` | Age labels, of the workload and of 20 more topology reads per second |
| `restore_ms` | From a failure until the flow caches forward an affected reservation on a working path, in each of its directions, in emulator time. After a failure of 1,000 or more, paths are traced up to 9 s later, so one that is released meanwhile counts as released. Flap storms are not included |
| `restoration` | Counts of reservations affected, restored, released first, repaired first and unrestored, and the most writes of one ingress rule. The repaired and unrestored ones have no `restore_ms`, and are misses unless no path could exist, as for the `endpoint_failed_count` |
| `restoration`, the floor | The most rules, and the most ingress rules, that one switch changed for the restored paths. With `--rule-limit`, the time that the former take (`floor_max_ms`), and the p99 of `restore_ms` if only ingress rules took time (`floor_p99_ms`) |
| `switchover_ms`, `regional_switchover_ms` | Replaces `restore_ms` for a protected reservation; the subset whose failed path lay within one region |
| `switchover` | Like `restoration`, for protected reservations. Those of `no_standby_count`, `standby_failed_count` and `endpoint_failed_count` cannot switch, and count as restorations. `bench` knows a standby path from the last reply, so one that was lost since counts as a slow switchover |
| `event_visible_ms` | With `--watch-events`: from a change of one toggled link until a watch on every controller has shown it; at most 2,000 |
| `longest_write_gap_ms` | The longest time during which writes waited or failed and none was acknowledged |
| `schedule_lag_ms` | How late `bench` itself was |
| `operations`, `phases` | The same figures per kind of request and per phase; each phase has its own `operations`, and the longest write gap that starts in it |
| `timeline`, `events` | The same per `--interval-ms` by time of completion, with W and R per class; the injected faults |
| `quorum_history`, `cluster_history` | Every setting that each controller has seen, with its reason and its time by that controller's clock; the changes of the leader and of the number of live, confirmed controllers, sampled every 200 ms. An entry with an empty `leader` and `live_count` 0 starts a period of at least 1 s in which no controller answered as ready; the next entry ends it |
| `rule_count`, `static_rule_count`, `sentinel_count` | The rules of paths on all switches after the last phase, and apart from them the static rules and the sentinels |
| `committed_ids` | The reservations that exist at the end |

`bench admission HISTORY` compares the accepted bandwidth (new reservations plus growth) with that of
constrained shortest path applied to the same writes one at a time, without failures. Use it on the
replay of a trace: a generated workload releases only what the cluster accepted.
