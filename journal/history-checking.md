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
