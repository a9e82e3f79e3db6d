# Comparison with the tag `baseline`

`baseline` (`a58db24`) and `a71b0e4` ran alternately, three times each, on one otherwise idle virtual machine: 32 AMD EPYC
cores, 125 GiB, Linux 6.18, JDK 25. Each run had a new cluster of 48 controllers, 30,000 switches, 120,000 links and 200,000
preloaded reservations, with fsync on, no WAN delay, and each commit's own defaults, JVM options included.

    bin/netquorum topology generate network.json
    bin/netquorum local up --directory cluster --topology network.json --controllers 48
    bin/netquorum bench --directory cluster --report report.json --rate 3000 --warm-up 15 --duration 20 --seed SEED --skip-audit
    bin/netquorum local down --directory cluster

| Commit | Seed | Successful writes/s | Install p50, ms | Install p99, ms | Commit p99, ms | `OUTCOME_UNKNOWN` | `STALE_VIEW` | `NOT_FOUND` | `NO_CAPACITY` | `local up`, s | Preload, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `baseline` | 1 | 2,097 | 673 | 9,503 | 9,544 | 4,394 | 1,567 | 2,323 | 0 | 41 | 103 |
| `baseline` | 2 | 2,593 | 436 | 8,405 | 8,610 | 474 | 431 | 1,110 | 0 | 33 | 89 |
| `baseline` | 3 | 2,623 | 370 | 8,258 | 7,844 | 302 | 225 | 1,104 | 11 | 30 | 76 |
| `a71b0e4` | 1 | 2,673 | 70 | 202 | 74 | 0 | 0 | 126 | 26 | 22 | 53 |
| `a71b0e4` | 2 | 2,677 | 68 | 159 | 65 | 0 | 0 | 119 | 39 | 21 | 51 |
| `a71b0e4` | 3 | 2,696 | 68 | 176 | 69 | 0 | 0 | 150 | 49 | 20 | 50 |

The median install p99 fell from 8,405 to 176 ms, and the failures (`OUTCOME_UNKNOWN` and `STALE_VIEW`) from between 527 and
5,961 of about 60,000 requests to none. The median CPU time of a whole run fell from 4,634 to 3,107 s.

Limits of this comparison:

- The mix offers about 2,700 writes/s, so the rates show who keeps up, not a ceiling.
- The percentiles cover successful writes only, and the 10 s timeout truncates the baseline's.
- No history was recorded, so these runs were not checked.
- The baseline's first run was disturbed: its virtual CPUs waited 203 s in total for the host, against 1 to 30 s in the
  other runs.
- The gain is that of all changes together. [one-machine-throughput.md](one-machine-throughput.md) has the single ones.
