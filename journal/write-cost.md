# What a write costs after the fixes of 0.4.1

**Problem.** At 20,000 writes/s, and in a storm on 48 controllers, the one machine is full. I expected that the safety fixes since 0.3.0 had added hot spots to admission, to applying or to the rule writers.

**Method.** async-profiler with kernel stacks, on all threads. One run had 4 controllers and 3,750 switches on 4 cores of a host with a load average over 100. One was `scale_run` on 32 cores, with 4 of its 48 controllers profiled. 0.3.0 and `standard-run` were not profiled.

## Where the CPU goes

There is no hot spot. On 48 controllers, in cores:

| Threads | Calm, 1,000 requests/s | 8,000 requests/s | Their largest parts |
|---|---|---|---|
| Switch threads of controllers; of emulators | 7.7; 4.1 | 8.4; 4.8 | Sending probes 19%, the checks before each probe 8%, feeds 12%. Writing rules is under a tenth |
| Consensus and disk | 4.5 | 3.3 | Messages per batch; no frame has over 11% |
| Compilers | 2.6 to 3.5 | 1.7 to 2.0 | |
| State | 2.4, and 1.7 when idle | 4.6 | Applying 60%, nearly all cache misses; scans for failures 15% |
| API | 1.0 | 2.1 | Library code. Unary reads cost about as much as all multiplexed writes |
| Background | 0.5, and 0.8 in a storm | 0.5 | The scan for network faults |
| Admission, with sending on the followers | 0.4 | 0.4 | |

The calm cluster takes 26 of about 29 usable cores, and eight times its requests add 3. **What stands in the way is the fixed cost, and not that of a write:** probes, batches and compilers. No single change below is worth more than about 2% of the machine.

## Changes

| Change | Gain by itself |
|---|---|
| The scan for network faults skips working links in a tight loop. It reads speeds only after a port has changed, and not after each takeover. The metrics share one scan instead of seven | Background threads in the storm: 0.8 cores before, 0.3 after, in one run each |
| The periodic timers of the state and admission threads lie on a grid of 10 ms | By counting, 100 instead of about 430 timer wake-ups a second. The idle state threads did not measurably fall, from 1.7 cores to 2.0 in a run that also changed priorities; batches wake them more often |
| [Deferred confirmations](deferred-confirmations.md) | Within the noise on 4 controllers |
| [Proposal timeouts](bugs/OUTAGE-805-slow-proposals-are-resent.md) | Resent writes until the end of the storm: 29,236 with the first of its three fixes, 673 with all. The second run also had far fewer elections |
| The log's batch interval grows by an eighth of the delay with which entries are applied, up to 24 ms | See below |
| A unary call no longer creates an exception for a second subscriber of its request | 2% of an API thread in the profile |
| No streams in the key of an ingress rule, in the tests of a record's legs and in admission's check of a route | About 1% of a switch thread in the profile; not timed |
| A dial of an address literal starts no thread | That pool took 0.5 cores in the partition; not timed |

### Longer batches while entries are late

**Removed**, since [no run showed a gain](storm-and-partition-regressions.md). Commit fe328dc5 has the code.

The interval followed only the byte rate, and not at all in one region. A controller now times one entry after the other from its append to its application; two late ones in sequence extend the interval.
On 8 controllers with 800 switches on 4 saturated cores, at 2,200 requests/s, a temporary patch alternated it in one cluster:

| | With | Without |
|---|---|---|
| Writes/s | 1,359; 1,862; 1,825; 1,614 | 1,416; 1,821; 1,706; 1,787 |
| Installed p99, ms | 6,480; 2,777; 2,781; 2,669 | 6,074; 2,038; 4,715; 2,445 |

At 3,000 requests/s it gave 1,607 and 1,587 writes/s against 1,844 in one run without. **So there is no gain at that size, and a small loss is possible.** It stays because the cost of a batch grows with the number of controllers:
on 48, the consensus threads took 1.8 to 2.2 cores in the storm, against 2.5 to 2.8 in the run before, which also had other priorities. It adds up to about 45 ms to a commit that is already 250 ms late. Time it by itself on 48 controllers, and remove it if it gains nothing there.

## Wrong guesses

| Guess | Evidence against it |
|---|---|
| Admission decodes each record twice, and that limits a restoration | Neither decoding reaches 2.5% of its thread in a failure. Labeling, applying and their prefetching lead |
| The messages with hop confirmations grow with the square of the controllers, and dominate at 48 | They stay below 1.5% of a switch thread |
| A timer on the calm path is worth removing | By reading, the pacers are those that [an earlier breakdown](write-latency-breakdown.md) put at about 1 ms each |

## Not built

- Checking the rules of a quiet switch once a second instead of before each probe: about 0.3 cores. Ports, isolation and table limits would each need a notification.
- Reads of owners and links on the multiplexed stream: up to 0.9 cores at the peak, and a new version of the API.
- A cheap status for the Java client's probes. Under overload they are about 200 calls a second, and each scans all links.
- Deleting a meter with the next probe instead of right after its inspection. It saves a round trip per release, but gives another writer 260 ms to attach a rule.
