# The adaptive-quorums benchmark

This is a record of builds before release 0.4.0, and "current" refers to the time of each measurement. [The manual](../docs/performance.md) has the figures of the release.

    bin/netquorum local up --directory cluster --topology network.json --controllers 48 --wan wan.json
    benchmarks/adaptive-quorums --directory cluster --output results

The script compares [the policy](../docs/architecture.md#quorums) with two pinned settings. It prints one `PASS` or `FAIL` line per
condition, phase and class, draws `results/adaptive-quorums.png` with matplotlib, and exits with 1 if a condition failed.
Options that it does not know go to [`bench`](../docs/benchmarking.md).

## Results

**The plot and all figures in this section predate the current write path and quorum policy.**

![Quorums, latency and age through five phases](images/adaptive-quorums.png)

All 69 conditions passed in one run of commit 41b86c9 with `--rate 1000 --skip-audit`. It had 48 controllers on [one machine](figures-one-machine.md), and 6,000 switches
(`topology generate --switches 6000 --seed 5`), so that the machine has CPU to spare. Simulated round trips were 15 to 67 ms between regions and 1 ms inside one. Clients had no delay.
The spikes in the plot's quorums during the recovery are samples from controllers that have just restarted.

| Phase | `reservation` latency, ms: policy | Majority | Read-optimized | The policy's (W, R), and its settling time |
|---|---|---|---|---|
| Read-heavy | 6.4 | 31.2 | 6.9 | (47, 2), 1.9 s |
| Write-heavy | 98 | 100 | 135 | (25, 24), 1.8 s |
| Storm | 107 | 122 | 274 | Unchanged |
| Region lost | 22.0 | 27.7 | 694; writes fail | (38, 11), 2.1 s |
| Recovery | 6.4 | 31.2 | 6.7 | (47, 2), 1.2 s |

| Condition | Target | Measured |
|---|---|---|
| Linearizable reads against majorities | 10x | 10.6x: 2.8 against 29.3 ms. Reservations 10.8x, owners 7.1x |
| Latency against the better pinned setting | 1.1x | At most 0.99x, over all classes and phases |
| Settling | 3 s | At most 2.1 s, with no reversal |
| Write gap after a kill at the largest W, 47 | 1 s | 483 ms, including a kill of the leader |

The speed-up has little margin, since any fixed delay at the client counts in both latencies. It was 9.6x when `bench` started its requests 0.2 ms later.
It was 6.0x at commit ca11099 on separate machines, whose round trips inside a region took 2 to 5 ms, for clients too.
[The journal](policy-stability.md) has those runs.

## Runs

An unmeasured `majority` run comes first, since cold JVMs would slow whichever setting began.

| `--setting` | Quorums | Load |
|---|---|---|
| `read-optimized` | (N - 3, 4) for the strong classes, (N, 1) for the weak ones | The five phases |
| `majority` | (M, N - M + 1) for all classes | The five phases |
| `policy` | Adaptive | The five phases |
| `kill` | Adaptive | 40 s, read-heavy. One controller is killed at 3 s and the leader at 25 s; each restarts 3 s later |

| Phase | Seconds | Reservation requests | Other |
|---|---|---|---|
| Warm-up | Before 0 | 92% writes, 3% reads | |
| `read-heavy` | 0 to 15 | 3% writes, 92% reads | |
| `write-heavy` | 15 to 30 | 92% writes, 3% reads | |
| `storm` | 30 to 45 | 92% writes, 3% reads | `--flaps` port events/s, 40,000 by default |
| `region-lost` | 45 to 60 | 3% writes, 92% reads | The last controller's region is killed at 45 s |
| `recovery` | 60 to 90 | 3% writes, 92% reads | It restarts at 60 s |

The other requests are reads of an owner (3%), of the topology (1%) and of the load (1%).

## Conditions

The *latency* of a class covers its requests that were scheduled in the last 12 s of a phase. It is the p50 of each kind of
request and reply in each report, averaged with the request counts as weights. A request that timed out or found the cluster
unavailable counts as 10 s. The policy minimizes the mean, so it slows a rare kind of request to speed up a frequent one.

| Condition | Measured | Passes |
|---|---|---|
| Latency | The policy's latency over the lower one of the two pinned settings | At most 1.1 |
| Read speed-up | The latency of all linearizable reads with majorities over that with the policy, in `read-heavy`. Each strong class is shown too | At least 10 |
| Settling | The time to the phase's last change of (W, R), at the slowest controller. It counts from the start of the phase; in `region-lost` from the observed loss; in `recovery` from when all controllers are confirmed again | At most 3 s |
| Oscillation | The changes in the phase, and the reversals: successive changes in opposite directions, of W or, at the same W, of R. The worst controller is shown | No reversal; in `recovery`, at most one change |
| Leader | The changes of leader in the phase, elections included | At most one |
| Fault timing | When `bench` observed the loss and the complete return, each lasting 1 s | Within the phase, before its last 12 s |
| Write gap | `longest_write_gap_ms` of the `kill` run | Under 1 s, with a kill at the largest W of the `policy` run |

Changes come from every controller's own history, so none is lost between samples. A controller that restarts is judged only
until then. Each figure is from one run: where the policy and a pinned setting have the same sizes, their ratio shows the noise.

## On separate hosts

The hosts' clocks must agree, since each controller stamps its own changes. For each setting, in the order of the table:

1. In each region, run `benchmarks/adaptive-quorums --directory D --output O --setting S --external-faults --regions R --id-prefix R- --skip-audit --start-at-ms T`,
   with `--load-only` in all regions but one. Second 0 is `T` plus the warm-up.
2. Stop and restart the controllers at the times above.
3. Copy each report to one directory as `S-REGION.json`.

Then run the script with only `--output`.
