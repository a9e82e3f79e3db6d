# Sustained overload

## Problem

An overload on separate machines had collapsed and outlasted its cause ([wan-measurements.md](wan-measurements.md),
section 3). Two changes followed, and the run was never repeated. `OverloadTest` does not cover it: its bottleneck is
the switches, and its client does not retry.

## First attempts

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

Answers stayed right, and in the runs of the table service returned once the client's queued retries had
expired. But goodput fell to a fraction of the capacity within 15 s. Most failures were `OUTCOME_UNKNOWN`, not prompt refusals.

I guessed first that the client's retries were the cause (about 25 attempts per refused call), and then that too many writes were admitted.
Neither change helped beyond the noise, so neither was kept. In a profile, the API threads took 25% of the controllers' CPU,
collections 12%, and `submitWrite` with its refusals 6%. Every refusal waited in the log thread's unbounded task queue, ahead of consensus messages,
and terms changed during the overload.

The scenario first demanded only as many writes as before the overload, which a fall from 2,359 to 420 passed. It now also
demands half of the rate of the overload's first 10 s, which fails most of the runs above.

## Cause

I sampled each controller's counters and the CPU time of its threads every 4 s, with the cluster on 4 cores and `bench` on a fifth.

1. **Too much was admitted.** 4,096 writes on each of 9 controllers are over 10 s of work. Latency passed the 4.8 s timeout, and the cluster
   then worked for callers that had gone. Up to 21,700 reservations were committed but not installed.
2. **Repeats multiplied it.** In 8 s with 636 successful writes, the controllers sent 153,000 refusals and 56,000 unknown outcomes, and resent 63,000 proposals.
3. **The leader's log thread was starved, not backlogged.** With admission control in place, elections continued. Late timers showed a leader's
   log thread running 50 ms in 1.3 to 1.5 s, with about 30 tasks queued: `local up` runs it at nice 8, beside switch threads at 0.
   I had guessed that a long task queue kept it from its sockets.

## Changes

- `AdmissionLimiter` refuses on the API thread. It sets the limit directly from the throughput, where the first attempt lowered it step by step.
  It replaces the limits on searches (1,024) and late writes (32), which could refuse a burst and the backlog of an election.
- A `COMMITTED` write holds its permit until it is installed.
- A refusal builds no stack trace; it built several.
- The Java client has a retry budget. It is large, since a burst beyond the limit must still succeed through retries.
- The leader's log thread has the switch thread's priority. This has an effect only where the JVM may set priorities, as under `local up` as root.

At first that permit also waited, without a timeout, until the retirement was visible. While W was out of reach, such permits
stayed taken, and a controller without a quorum answered `OVERLOADED` instead of `NO_QUORUM`. It now waits for the reply and the
applied retirement, which both time out. The results below precede that change.

The first four were added together, so their separate gains are unknown.

## Result

Other work shared the host and at times these cores, so capacity varied between runs from under 1,000 to over 7,000 writes/s. The installed p50 at 500
requests/s, before the overload, indicates each run's conditions. The rows are in the order of the runs; all histories passed `check`.

| Variant | Offered | p50 before, ms | Writes/s, first; last 10 s | `OUTCOME_UNKNOWN` | New terms | Last failure after the end |
|---|---:|---:|---:|---:|---:|---:|
| Old | 8,000 | 235 | 1,604; 175 | 105,153 | 5 | 21 s |
| Late at 500 ms, target 1 s, minimum 64 | 8,000 | 142 | 2,117; 3,410 | 0 | 2 | 0.5 s |
| Late at 350 ms, target 700 ms | 8,000 | 182 | 3,575; 3,079 | 0 | 0 | 0 |
| The same | 8,000 | 630 | 188; 705 | 31,135 | 8 | 0 |
| 400 and 800 ms, shared minimum, leader's priority | 8,000 | 757 | 1,113; 2,098 | 11,542 | 0 | 0 |
| Final: also the stall rule. A profiler was attached | 8,000 | 493 | 450; 736 | 35,528 | 0 | 3.5 s |
| Final | 8,000 | 77 | 4,315; 5,898 | 0 | 0 | 0 |
| Old, not overloaded | 8,000 | 63 | 6,862; 7,061 | 0 | 0 | none |
| Final | 8,000 | 77 | 2,851; 4,674 | 0 | 0 | 0 |
| Final | 16,000 | 150 | 2,372; 2,168 | 12,514 | 0 | 1.5 s |
| Old | 16,000 | 52 | 2,365; 919 | 114,801 | 3 | 16.5 s |
| Final | 8,000 | 133 | 3,462; 5,211 | 0 | 0 | 0 |

The old code had one run without overload, while the host was idle; no run of the final code had those conditions, so equal peak throughput is not shown.
With a minimum of 64, the preload of a cold cluster, which keeps 1,024 writes in progress, got up to 42,000 refusals. With the shared minimum it got
none in most runs, and at most 115, which the client retries.

## What remains

From about five times the capacity, refusals take seconds and some calls time out in the client as `OUTCOME_UNKNOWN`; the controllers themselves
answer few that way. Reads are as slow then, so the queue is probably ahead of admission, at the starved API thread or in `bench`.
In a profile, multiplexed calls were under a third of that thread's work; the rest was mostly the server's handling of unary and HTTP calls.
Throttling first attempts in the client is untried. Nothing here was measured with 48 controllers or on separate machines.

## Refusing early in the Java client

At twice the capacity, a call's wait in the client's queue grows by half a second per second. The first refusal came when it reached half of the timeout, after 10 s, and then took the whole queue with it.
A shorter wait would refuse a burst that ends. So the client now tells them apart by time: if its queue has moved for 2 s and still grows, it refuses new calls at once and keeps the queued ones.
A stall does not count, since its queue does not move. In `CallQueueOverloadTest`, every refusal is immediate, at full throughput.

3 controllers, 300 switches, 40,000 reservations and `bench` on 4 cores; 8,000 requests/s for 20 s, about three times the capacity. Other work disturbed all runs.

| Client | Median time of a failure | Successful requests |
|---|---|---|
| New | 3.2 s; 4 to 52 ms in the last 4 s | 49,380; the cluster was cold |
| Old | 12.3 s | 73,829, until 8 s after the end |
| New | 3.3 s | 62,048 |

The target of 500 ms is missed. The first 16,384 refusals are retried, the controllers' own queues hold calls for 2 s at first, and `bench` starts a write only after the previous one of its id.
The client's thread was also saturated, and refused only 64 calls per turn; that is now 512.

**Failed attempt.** Eight consecutive samples of a longer queue never occurred, because answers arrive in bursts. Decaying counts replaced them.

## Measured again

3 controllers with WAN delays, 300 switches, 20,000 reservations and `bench` on 4 cores of a busy host; the client is unchanged. One run per row.

| Offered for 20 s | Successful requests/s | Time to a failure, p50 / p99 | `OUTCOME_UNKNOWN` |
|---|---|---|---|
| 9,000/s, from calm | 5,518 | 31 / 5,362 ms | 136 of 66,938 |
| 13,000/s, after 21 s at 3,000 to 6,500/s | 6,205 | 7 / 1,390 ms | 158 of 132,422 |

The lower rates of the second run completed fewer requests, since its JVMs were still compiling, so the best goodput is not known apart from these. The median meets the target of 500 ms; the onset does not.
From calm, the first refusal reached a caller after 7 s, since bursts are queued and the first 16,384 refusals are retried. Ending those retries once every queue is overloaded would shorten that, and was not built:
a cold cluster near its capacity looks the same for some seconds, and would then fail requests that it completes today.
