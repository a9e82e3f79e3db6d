# Sustained overload

## Problem

An overload on separate machines had collapsed and outlasted its cause ([wan-measurements.md](wan-measurements.md),
section 3). Two changes followed, and the run was never repeated. `OverloadTest` does not cover it: its bottleneck is
the switches, and its client does not retry.

## Method

`benchmarks/failure-scenario overload --controllers 9 --switches 1500 --rate 500 --overload-rate 8000`: 20 s of overload through
the Java client, which retries for 10 s. The controllers ran with `-XX:TieredStopAtLevel=1`, confined to 4 cores with `taskset`.
Other work shared those cores (load average 20 to 140 on 32), so only large differences count. The two runs
of a pair ran at the same time, and the second pair swapped the cores. Every history passed `check`.

| Variant | Writes/s in the first 10 s | Last 10 s | 10 s after the end | Last failure after the end |
|---|---:|---:|---:|---:|
| Unchanged, the least loaded machine | 4,662 | 2,872 | 606 | 14.5 s |
| Unchanged | 2,254; 3,227 | 521; 1,189 | 491; 12 | 12; 13.5 s |
| Paired with it: the client's backoff after `OVERLOADED` doubles up to 4 s, not 0.5 s | 2,359; 3,003 | 420; 743 | 2; 553 | 14; 11 s |
| Unchanged | 2,289; 1,479 | 102; 150 | 26; 0 | 12; 27.5 s |
| Paired with it: the limit of 4,096 writes falls by 1/8 per 100 ms while writes are late, and otherwise rises by 1/32 | 638; 300 | 234; 391 | 490; 253 | 11.5; 18 s |
| Both changes | 573 | 0 | 50 | 13 s |

Two earlier runs were harsher: 20,000/s, then 1,000/s, on 3 cores of which the optimizing compilers took one, with
the client that made one gRPC call per request. They committed 3 to 70 writes/s, elections churned, and requests
failed until the runs ended, 43 s after the overload.

## Result

**The collapse is not fixed.** Answers stay right, and in the runs of the table service returned once the client's queued retries had
expired. But goodput falls to a fraction of the capacity within 15 s. Most failures are `OUTCOME_UNKNOWN`, not prompt refusals.

I guessed first that the client's retries were the cause (about 25 attempts per refused call), and then that too many writes were admitted.
Neither change helped beyond the noise, so neither was kept. In a profile, the API threads took 25% of the controllers' CPU,
collections 12%, and `submitWrite` with its refusals 6%. Every refusal waits in the log thread's unbounded task queue, ahead of consensus messages,
and terms changed during the overload. Untried: refusing on the API thread, bounding that queue, and a retry budget per client. They need a quiet machine.

The scenario first demanded only as many writes as before the overload, which a fall from 2,359 to 420 passed. It now also
demands half of the rate of the overload's first 10 s, and so fails on most of the runs above.
