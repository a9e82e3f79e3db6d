# One script for the measurement on separate hosts

## Problem

The runs of [wan-measurements.md](wan-measurements.md), sections 1 to 12, were assembled by hand. Each phase started 8 new `bench` processes, which took 14 to 30 s
and began up to 8 s apart, so faults fell into the wrong phases. Several runs kept no history, and restoration covered one region. The published figures
came from an old commit, because nobody could afford to repeat them.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Who starts the processes | One driver that sends commands to the hosts. It needs a particular remote shell, and a fault then includes that shell's delay | Every host runs the same command and derives its actions from a copy of the plan |
| When the load starts | A fixed time. Start-up and preload took 40 s in one run and 57 s in another, so the time is either wasteful or too early | Barriers, which return a common time. `bench --shard` takes part through its standard input |
| Who is the leader for a fault | A lookup at the time of the fault: a fast successor could see itself as the leader and inject the fault again | Every host asks its controller 1 s earlier. `merge` fails unless the expected number of hosts acted |
| Probes and traces | Each `bench` sends its own, as before. Eight of them add 640 linearizable reads/s to a phase of 700 writes/s, which the quorum policy would act on | The shards divide one process's probes |
| Restoration in all regions | Every shard reads all ingress events all the time: 8 copies of each write's event from the emulators' only thread | Shards read them from 3 s before a planned failure until their reservations are restored |
| Percentiles | Merged histograms | The worst load generator, since the targets are for the worst region |

Only the chosen options were built.

## Measurements

- At the reference size, all switches were reconciled 27 to 36 s after the start, and the preload ended after 40 to 57 s. All load generators reported the same origin, to the millisecond.
- One load generator offered 35,000 writes/s with a schedule lag p99 of 1 ms, on 2.2 cores, of which its dispatcher took 0.5. Eight therefore suffice for 200,000. The cluster of that test, 5 controllers, refused 40% of them.
- `check` took about 30 s for 5.9 million calls on 8 cores.
- The final audit and the upload took 50 s. The audit read the tables of 64 emulators in turn, with one round trip per page. With 16 at a time they took 27 s, for a quarter fewer reservations.

## Wrong guesses

- I expected the emulators to limit the load. Their switch threads were 25% busy at 700 writes/s and under 40% at 80,000, because rule changes share barriers and packets as the rate rises.
- The first version of the three-host test drained the leader 6 s after a partition had healed. On two saturated cores the cut-off controller did not answer yet, and the drain was rightly
  refused for lack of a majority. The test now has the same faults with the transfer first.

## As built at commit 9f978fd3

### Separate hosts and several processes

[`benchmarks/reference-cluster`](../docs/benchmarking.md#on-separate-hosts) automates this section.
`bench` needs only `cluster.json`, so a hand-written file describes a cluster on any hosts; faults
then come from outside. Give concurrent `bench` processes disjoint `--id-prefix` values, their own
`--regions`, and `--skip-audit` except for the one that ends last. Pass all their histories to one
`check`, with `--clock-error-ms` if they or the emulators ran on several hosts. `restore_ms` covers the
reservations of the process that injected the failure. `--start-at-ms` aligns the processes, and
`check --partition FROM_MS-UNTIL_MS=c1,c2` declares a partition made from outside, for P5; `bench` needs no
knowledge of it.

A launcher can instead give each process `--shard NUMBER/COUNT` and the same phases and `--fail` options. The shards divide the
probes and packet traces among them. Only shard 1 injects failures, records the emulators' logs and reads the final state; the others
measure the restoration of their own reservations after a switch failure. Each shard prints `barrier preloaded` and later
`barrier finished` to standard error. When all have printed a line, the launcher writes a Unix time in milliseconds to the standard
input of each. The load starts at the first of these times.

### Run it

List the hosts in `hosts.json`, with the number of processes of each kind. A host runs at most one controller.

```json
[{"address": "load1", "region": "seattle", "load_generators": 1},
 {"address": "switches1", "region": "seattle", "emulators": 4},
 {"address": "host1", "region": "seattle", "controllers": 1},
 {"address": "host2", "region": "seattle", "controllers": 1},
 {"address": "host3", "region": "seattle", "controllers": 1}]
```

A cluster with N regions uses the first N of `seattle`, `los-angeles`, `denver`, `dallas`, `chicago`, `atlanta`, `miami` and `new-york`. Each needs a
controller and an emulator. The reference layout has all 8, each with 6 controllers, 8 emulators on 16 cores, and one load generator on 6 cores.
The script adds no network delay.

Every host needs Linux, a JDK 25, Python 3.11 or later, and a built checkout at the same commit. Then:

```sh
benchmarks/reference-cluster prepare hosts.json prepared
for host in $(jq -r '.[].address' hosts.json); do
  (scp -qr prepared "$host": && ssh "$host" netquorum/benchmarks/reference-cluster run prepared work --host "$host") &
done
wait
ssh load1 netquorum/benchmarks/reference-cluster merge work/results report.json
```

| Step | Effect |
|---|---|
| `prepare` | Writes the plan, a generated topology and new credentials. Options: `--phases FILE`, `--switches`, `--reservations`, `--rule-limit`, `--shape`, `--seed` and `--bench-option` |
| `run` | Starts this host's processes, follows the plan, and stops them. `--host` defaults to the host name. Start it on all hosts within 10 minutes, with any launcher. If a host fails during start-up, all exit with its message |
| `merge` | Prints and writes the report, and checks the history. It exits with 1 on a violation, a crashed process, or a fault that was not injected |
| `explain` | Prints, for each phase, the time of each stage of a write and of a restoration, for one slot in 13, and how long each group of threads ran or waited for a core |

The host of the first load generator is the *coordinator*. It releases the barriers at which the hosts wait for each other, and receives all
results and logs in `work/results`. The check needs about 1 GiB of memory per million requests.

Restoration times and the check compare the clocks of different hosts. `run` measures each clock against the coordinator's before and after
the phases, and `merge` passes the largest offset plus 5 ms to `check`. On hosts without synchronized clocks, add `--set-clock`, which needs root.

Use a private network. The prepared directory holds the keys of all controllers, the emulators' control ports (from 7600) have no authentication, and the
coordinator (port 7399) uses HTTP with a shared secret.

### Phases

The default list is [benchmarks/reference/phases.json](../benchmarks/reference/phases.json). The phases follow each other without a pause, after a
preload. [national-phases.json](../benchmarks/reference/national-phases.json) is for `--switches 100000 --reservations 1000000 --rule-limit 2000`.
An emulator needs up to 4 file descriptors per switch, and the controllers 3 together.

```json
[{"name": "warm-up", "seconds": 45, "writes_per_second": 20000},
 {"name": "kill", "seconds": 20, "writes_per_second": 20000, "fault": "kill_leader"}]
```

| Key | Meaning |
|---|---|
| `writes_per_second` | The offered writes of all regions together. They are 90% of the requests, as in the default mix of `bench` |
| `fault_at_seconds`, `fault_until_seconds` | The start and end of the fault within the phase; by default 2 and 8 |
| `flaps_per_second` | Port events from flapping links |
| `commands` | Argument lists of `netquorum` commands, which the coordinator runs in sequence and times |
| `profile` | `true` saves a flight recording of the leader and of one follower among the results. Starting it disturbs the phase |

| `fault` | At its start | At its end |
|---|---|---|
| `kill_leader` | The leader gets SIGKILL | It restarts |
| `transfer_leadership` | `netquorum drain` makes the leader hand over the leadership and its switches | The drain is cancelled |
| `fail_switch` | The switch with the most transit reservations fails | It is repaired |
| `fail_switch_and_region` | As `fail_switch`, and the controllers of the leader's region get SIGKILL | The switch is repaired, and they restart |
| `wipe_follower` | One follower gets SIGKILL, and loses its data directory | It restarts |
| `partition` | 5/12 of the controllers, the leader among them, lose all packets to and from the others. Clients and switches reach both sides. It needs root, `nft` and IPv4 | The firewall rules are removed |

### Report

Each entry of `phases` has the [latencies and counts of `bench`](history-checking.md#report). Counts and rates are sums. Each percentile and
`longest_write_gap_ms` is that of the worst load generator; `regions` has the same keys for each region.

| Key of a phase | Meaning |
|---|---|
| `goodput_per_second` | Successful writes whose reply arrived during the phase. `writes_per_second` counts those that were scheduled in it |
| `failure_count` | Requests with neither a success nor a definite refusal, including those that were never sent |
| `schedule_lag_ms` | How late the load generator was. A large value means that it did not offer the planned load |
| `events` | The injected faults, and the changes of the leader |
| `peak_resident_mib` | The median and the maximum over the controllers, sampled each second |
| `processes` | CPU per thread, memory and host load of the leader at the end of the phase, the median and the busiest follower, and the busiest emulator and load generator; garbage collection pauses of those controllers |
| `max_stolen_cores` | The most processor time that a hypervisor withheld from one host. One starved host can determine every region's p99 |
| `controller_counters` | The increase of each [counter](../docs/incidents.md#metrics-and-logs), summed over the controllers |

`restoration` counts the reservations that the switch failures affected in all regions; its floors are sums over the load generators, and so upper bounds. `check` holds the checker's output, and `errors` lists what
invalidates the run.
