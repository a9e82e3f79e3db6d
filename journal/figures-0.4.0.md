# Every run behind the figures of 0.4.0

[The manual](../docs/performance.md) gives medians. These are the single runs, in their order, on 32 cores that ran nothing else. Cells are p50 / p99 in ms.
"Refused" counts `OVERLOADED`, `STALE_VIEW` and `OUTCOME_UNKNOWN` at the peak. "Withheld" is the time for which the host kept the machine's processors waiting.

## The standard run, seed 4504

| Commit | Withheld, s | Preload, s | Calm | Restored | During the failure | Storm | Peak | Refused |
|---|---|---|---|---|---|---|---|---|
| d1b5bbc | 598 | 108 | 625 / 1,042 | 4,440 / 7,627 | 569 / 3,793 | 887 / 6,107 | 3,641 / 6,930 | 2,674 |
| ffb99fb0 | 78 | 27 | 125 / 177 | 1,326 / 2,124 | 133 / 1,440 | 957 / 2,955 | 1,679 / 4,993 | 29,959 |
| d1b5bbc | 86 | 106 | 506 / 705 | 3,856 / 6,517 | 512 / 3,996 | 665 / 3,140 | 862 / 1,454 | 0 |
| ffb99fb0 | 4 | 23 | 117 / 171 | 1,076 / 1,787 | 119 / 1,053 | 242 / 2,173 | 963 / 1,940 | 0 |
| d1b5bbc | 5 | 103 | 502 / 743 | 3,273 / 6,439 | 504 / 3,519 | 551 / 2,189 | 725 / 1,052 | 0 |
| ffb99fb0 | 2 | 22 | 115 / 154 | 1,233 / 2,120 | 118 / 1,408 | 430 / 1,891 | 801 / 1,545 | 0 |

The host's contention fell from run to run, which favors the second build of each pair. With a similar loss, 78 and 86 s, the old build's peak held and the new one's did not.
So [the larger batches](peak-batching.md) reduced the regression at the peak, but did not end it.

The restored p99 was 3,273 with seed 4405 on commit 4e932384. The lower figure here is no gain of the code: this seed's busiest ingress needs 322 ms instead of 2,012.
With seed 4405, commit 50e32f67 with the link ages of [late feeds](late-feeds.md) had 3,680, 2,884 and 2,886.

## Other shapes before the larger batches, seed 4502

One run per cell, with each pair alternating.

| Shape | Commit | Calm | Restored | Its floor | Storm | Peak | Refused | `NO_CAPACITY` before the peak |
|---|---|---|---|---|---|---|---|---|
| Rings | d1b5bbc | 506 / 648 | 3,045 / 6,070 | | 957 / 6,455 | 1,632 / 4,477 | 441 | 169 |
| Rings | 71027fa8 | 123 / 218 | 1,144 / 2,008 | 347 | 1,256 / 3,316 | 2,001 / 5,632 | 55,401 | 258 |
| Mesh | d1b5bbc | 503 / 622 | 2,925 / 5,562 | | 761 / 1,962 | 1,097 / 2,142 | 3 | 21 |
| Mesh | 71027fa8 | 120 / 177 | 1,935 / 3,699 | 577 | 929 / 2,353 | 1,808 / 5,534 | 35,609 | 43 |
| Clos, `--zipf 0` | d1b5bbc | 498 / 804 | 3,254 / 5,780 | | 557 / 2,957 | 669 / 1,090 | 0 | 0 |
| Clos, `--zipf 0` | 71027fa8 | 114 / 148 | 1,206 / 2,214 | 5; 346 for the busiest switch | 229 / 2,644 | 849 / 1,898 | 0 | 0 |

With uniform endpoints no ingress has more than 15 changes, and the restoration still takes 2.2 s. So the machine sets that tail, and an [indirection at the ingress](ingress-indirection.md) would not shorten it here.
The phases before the peak have 40,000 requests, so the further `NO_CAPACITY` replies are at most 0.3% of them.

Commit 22c6bae5, with the larger batches, ran once per shape on another machine:

| Shape | Calm | Restored | Its floor | Storm | Peak | Refused | `NO_CAPACITY` before the peak; in it | Rules |
|---|---|---|---|---|---|---|---|---|
| Rings | 117 / 203 | 1,139 / 1,842 | 351 | 770 / 2,523 | 1,634 / 4,448 | 1,729 | 315; 1,254, against 958 of d1b5bbc | 654,000 |
| Mesh | 117 / 207 | 1,395 / 3,385 | 580 | 646 / 1,357 | 1,353 / 3,189 | 1 | 71; 224, against 126 | 574,000 |

Both builds accepted about the same number of requests, within 0.8%. Their bandwidth was not summed.

## Without a rule limit, seed 4506

The standard run without `--rule-limit`, with a calm phase of 8 s and a failure phase of 12 s. The switch returns after 11 s.

| Commit | Withheld, s | Calm | Restored | During the failure |
|---|---|---|---|---|
| d1b5bbc | 121 | 508 / 801 | 1,833 / 2,859 | 514 / 1,572 |
| ffb99fb0 | 5 | 121 / 193 | 1,530 / 2,828 | 132 / 1,570 |
| d1b5bbc | 3 | 502 / 746 | 1,134 / 2,349 | 505 / 1,155 |
| ffb99fb0 | 1 | 117 / 177 | 1,445 / 2,626 | 129 / 1,477 |
| d1b5bbc | 2 | 502 / 777 | 1,620 / 2,710 | 506 / 1,411 |
| ffb99fb0 | 1 | 116 / 181 | 1,363 / 2,335 | 130 / 1,650 |

So shared segments removed the switches' rule rate as the bottleneck, and left the CPU time of a restoration about where it was. The runs also showed [OUTAGE-541](bugs/OUTAGE-541-last-paths-take-ten-seconds.md).

## Against `baseline`, seed 4505

One pair on an idle machine whose host withheld 1 s per run, with 48 controllers. `baseline` made 2,664 writes/s at 164 / 6,623, with 1,168 `NOT_FOUND`. Commit 22c6bae5 made 2,691 at 199 / 544, with 106.

## Failure scenarios with 48 controllers, seed 4507

One run of commit 22c6bae5, in one cluster and in this order. The earlier figures are single runs with other seeds on other days, so they give no more than a direction.

| Scenario | Installed | Failed requests | Other figures | Earlier |
|---|---|---|---|---|
| Warm-up | 92 / 257 | 0 | `local up` took 102 s, and the preload 49 s | |
| `failover` | 94 / 2,030 | 0 | Reconciled after 3.9 s | d1b5bbc: 3.7 s |
| `partition` | 3,197 / 9,798 | 21,985 of 61,971: 10,652 `OVERLOADED`, 9,417 unknown, 1,763 `NO_QUORUM` | The longest gap in writes was 5.8 s, and only 536 writes committed in the 10 s after the last healing | f0c5fee: 3.4% failed |
| `storm` | 3,185 / 8,552 | 190 of 30,007 | Restored 22,069 / 28,394; 516 of 20,717 were repaired first; 156 reads were refused | d1b5bbc: 9,700 / 16,500; 62 reads |
| `overload` | 6,906 / 15,843 | 481,105 of 800,000 | 8,121 and 9,180 writes/s; the median failure took 10.3 s | f0c5fee: 15,238 and 16,060 writes/s; d1b5bbc: 11 s |
| `attrition` | 68 / 3,320 | 0 | The longest gap was 0.6 s | f0c5fee: 0.7 s |

These scenarios ran at this size only after the last change, so nothing was tried against the result. The standard run has a third of the controllers and no partition, and hid it.
One guess covers the partition here and on separate machines: a takeover now reads and confirms 24 static rules and about 12 sentinels per switch, and probes its links, where 0.3.0 had only the rules of paths.
The slower `local up` fits that, but no takeover was profiled. The storm began 20 s after the partition's audit, possibly before ownership had settled.

## What failed in measuring

- Two profiles of the peak on 32 cores missed the controllers, whose main class is `LocalController`. Their stacks come only from scaled runs.
- A first comparison with `baseline` kept only the progress lines of `bench`. It showed that `local up` of 48 controllers takes 84 to 116 s, against 25 to 38.
- In a second comparison the host withheld 800 to 8,000 s of CPU time per run. `local up` failed once for each build, and `baseline` once gave no result.
  The others made 1,263 writes/s (`baseline`), and 1,092 and 2,075 (ffb99fb0), of 2,700 offered, all with a p99 of over 8 s.
