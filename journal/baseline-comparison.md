# Comparison with the tag `baseline`

## Commit `a66f2ba`

Alternately, three times each, with the commands and the machine type of the [first comparison](#commit-a71b0e4), and its limits.

| Commit | Seed | Install p50, ms | Install p99, ms | Commit p99, ms | `OUTCOME_UNKNOWN` | `STALE_VIEW` | CPU time, s |
|---|---|---|---|---|---|---|---|
| `baseline` | 7 | 454 | 9,142 | 9,158 | 441 | 891 | 5,005 |
| `baseline` | 8 | 360 | 8,065 | 7,446 | 126 | 199 | 4,265 |
| `baseline` | 9 | 76 | 961 | 687 | 0 | 0 | 3,589 |
| `a66f2ba` | 7 | 57 | 104 | 61 | 0 | 0 | 3,187 |
| `a66f2ba` | 8 | 39 | 72 | 42 | 0 | 0 | 2,792 |
| `a66f2ba` | 9 | 41 | 72 | 40 | 0 | 0 | 2,585 |

The median install p99 fell from 8,065 to 72 ms. The baseline's first run was disturbed: its virtual CPUs waited 186 s for the host, against at most 5 s in the others.

## Commit `73ca52a`

`baseline` (`a58db24`) and `73ca52a` ran alternately, three times each, with the commands and the machine type of the
[first comparison](#commit-a71b0e4), a new cluster for each run, and seeds 1 to 3. Every command exited with status 0.

| Commit | Seed | Successful writes/s | Install p50, ms | Install p99, ms | Commit p99, ms | `OUTCOME_UNKNOWN` | `STALE_VIEW` | `NOT_FOUND` | `NO_CAPACITY` | `local up`, s | Preload, s | CPU time, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `baseline` | 1 | 2,639 | 301 | 8,725 | 8,487 | 136 | 18 | 912 | 0 | 33 | 81 | 4,363 |
| `baseline` | 2 | 2,583 | 348 | 8,675 | 8,544 | 200 | 1,002 | 884 | 50 | 28 | 76 | 4,098 |
| `baseline` | 3 | 2,693 | 111 | 1,750 | 1,517 | 0 | 0 | 190 | 45 | 25 | 67 | 3,819 |
| `73ca52a` | 1 | 2,680 | 80 | 172 | 102 | 0 | 0 | 130 | 24 | 29 | 49 | 3,043 |
| `73ca52a` | 2 | 2,681 | 46 | 82 | 46 | 0 | 0 | 120 | 25 | 24 | 40 | 2,774 |
| `73ca52a` | 3 | 2,704 | 37 | 69 | 39 | 0 | 0 | 156 | 38 | 23 | 35 | 2,666 |

The median install p99 fell from 8,675 to 82 ms, and the failures (`OUTCOME_UNKNOWN` and `STALE_VIEW`) from between 0 and
1,202 of about 60,000 requests to none. The median CPU time of a whole run fell from 4,098 to 2,774 s.

Limits of this comparison:

- The offered load bounds the rates, the percentiles cover successful writes only, the 10 s timeout truncates the baseline's,
  and the histories were not checked.
- Host contention fell during the comparison, and both commits were fastest in their last run. The virtual CPUs waited 47, 27
  and 0.4 s in total for the host in the baseline's runs, and 73, 1 and 0.6 s in those of `73ca52a`.
- The comparisons below ran on other virtual machines, so differences from their figures do not establish a gain.
- The baseline's preloads ended 0 to 6 reservations short of 200,000.
- Immediately after each `local down`, the process table still listed 25 to 60 JVMs. The count did not accumulate across runs.
  Their state (zombie or running) was not recorded.

## Commit `3881318`

`baseline` (`a58db24`) and `3881318` ran alternately, three times each, with the commands and the machine type of the
[earlier comparison](#commit-a71b0e4), a new cluster for each run, and seeds 4 to 6. Every command exited with status 0.

| Commit | Seed | Successful writes/s | Install p50, ms | Install p99, ms | Commit p99, ms | `OUTCOME_UNKNOWN` | `STALE_VIEW` | `NOT_FOUND` | `NO_CAPACITY` | `local up`, s | Preload, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `baseline` | 4 | 2,211 | 559 | 9,495 | 9,404 | 3,593 | 1,433 | 1,902 | 0 | 40 | 99 |
| `baseline` | 5 | 2,634 | 299 | 8,061 | 7,799 | 33 | 19 | 1,067 | 32 | 29 | 76 |
| `baseline` | 6 | 2,695 | 164 | 4,313 | 4,047 | 0 | 0 | 471 | 31 | 27 | 72 |
| `3881318` | 4 | 2,695 | 132 | 331 | 180 | 0 | 0 | 140 | 56 | 27 | 62 |
| `3881318` | 5 | 2,673 | 105 | 245 | 137 | 0 | 0 | 126 | 98 | 25 | 56 |
| `3881318` | 6 | 2,715 | 100 | 226 | 121 | 0 | 0 | 125 | 36 | 22 | 57 |

The median install p99 fell from 8,061 to 245 ms, and the failures (`OUTCOME_UNKNOWN` and `STALE_VIEW`) from between 0 and
5,026 of about 60,000 requests to none. The median CPU time of a whole run fell from 4,238 to 3,330 s.

Every run of `3881318` had higher latency than every run of `a71b0e4` below, although the baseline's medians were lower this
time. The two commits ran on different virtual machines with different seeds, so this suggests a regression but does not
establish one. The cause was not investigated.

| Median | `a71b0e4` | `3881318` |
|---|---|---|
| Install p50, ms | 68 | 105 |
| Install p99, ms | 176 | 245 |
| Commit p99, ms | 69 | 137 |
| `local up`, s | 21 | 25 |
| Preload, s | 51 | 57 |
| CPU time of a run, s | 3,107 | 3,330 |

Limits of this comparison:

- As below, the offered load bounds the rates, the percentiles cover successful writes only, and the histories were not checked.
- The baseline's first run was disturbed: its virtual CPUs waited 148 s in total for the host, against 10 s in the first run
  of `3881318` and 1 to 2 s in the others. Its other two runs had 52 and 0 failures.
- The baseline's preloads ended 2 to 80 reservations short of 200,000.

## Commit `a71b0e4`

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
