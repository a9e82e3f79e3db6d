# Why a failure or a storm delays new requests by seconds

**Problem.** In the standard run, the installed p99 was 1.6 s in the failure and 3.4 s in the storm, and a third of the machine exchanged messages with the switches.

**Method.** A sixth of the standard run on 5 cores: 5,000 switches, 3 controllers in 3 regions, 33,333 reservations, and a sixth of each rate. It has the same tails.
Other work kept the host's load average between 40 and 100, so counts are reliable, CPU times vary by 15%, and latencies show only large effects. Each controller applies a sixth of the full run's reports, so the view was timed apart.

## Where the time goes

The tail of the storm is its first 4 s. Its links break about a third of all paths once, so it is a second mass restoration; afterwards the p99 is below 400 ms again. Damped and suspect links do not cause it.

| In those seconds, and in the first 3 s of the failure | Before |
|---|---|
| Idle cores | 0.1 of 5 |
| Switch threads, running and waiting for a core | 1.0 and 1.4 cores |
| State threads, which have a lower priority | 0.4 and 1.9 cores |
| JIT compilers; the benchmark | 0.9; 0.6 to 0.8 cores |
| Longest iteration of a switch thread | 100 to 305 ms |
| Young collections | 45 to 70 ms, every 0.4 s |
| Age of the oldest feed, which is 330 ms when calm | 620 to 1,280 ms |

The waiting times are from a run that already had the first four changes below. The view is stale, a write sleeps through a backoff of 100 ms plus half its age, gets `STALE_VIEW` after 1.5 s, and is retried by its client. Most of the tail precedes the commit.

**The floor.** An echo costs about 50 us on both ends together, 27 of them in the kernel, and three TCP segments. The acknowledgement cannot ride on the next echo, since the period exceeds the longest delay of one.
Netty takes about 12% of a controller's calm switch thread, and the checks of each probe about 5%. The idle cost is thus within a factor of two of the kernel's alone, and only fewer probes would lower it much.

## Changes

| Change | Gain by itself |
|---|---|
| The loop end of the evidence shares the write of its rule. A round's request has no barrier, since its report answers it | A reserve on a quiet switch takes 4 writes each way instead of 5 and 7. At the peak, 70,000 data segments a second instead of 79,000, of which 47,000 flow when idle |
| The audits share the write of the probe | 2,500 fewer data segments a second when calm, together with the row above |
| A pool has 4 sentinels per recent use and at least 8, instead of 8 more | 80,000 to 90,000 sentinels instead of 119,000 to 127,000 |
| Rule changes, the records from the state thread and the tables of a takeover run in slices of 1 ms, with clients' writes and switchovers first | The longest iteration in the failure fell to 145 ms, in one run each. The takeover of 430,000 rules was not timed; one table is still attached in one task |
| A write that waits for stale links remembers a path across them, and searches again as soon as that is fresh | In virtual time, it continues within 10 ms instead of up to 850. Not timed by itself with processes |
| Beyond a budget, a flapping port is probed only after 0.8 s with a carrier | 50 probes a second per controller instead of 500, by counting. In the queue, most had waited until their port was about to fail again |
| Failures are kept in a ring and indexed only for a lookup; a report takes one pass, after a prefetch and without atomic increments | 16 views of 30,000 switches at 40,000 events/s, with the simulator's own time: 1,239, 1,104 and 1,222 ms of CPU per second before; 1,116, 834 and 1,082 after |
| An owner of more than 960 switches probes each less often, up to every 200 ms | 40% fewer echoes at 2,083 switches per owner, by counting. A local cluster of the standard size has a longer period anyway |
| An ingress rule that the owner wrote itself is not converted | 1% of the switch thread's samples in a failure |

These change the yardstick, not the product:

| Change | Gain by itself |
|---|---|
| `bench` traces the paths of a large failure only once their restoration has slowed down | The traces were 14% of the emulators' threads during the restoration. About 1% of the paths now count as released before their trace, instead of 0.3% |
| The emulator queues a changed flow once, and propagates traffic in paced tasks of 1 ms | It had taken 30% of the emulator's thread at the start of a storm. That thread fell from 1.12 to 0.97 cores there, in one run each |

**All together**, against the same commit with these changes reverted. The builds alternated, with one seed per pair; the third pair had the busiest host. Times are in ms.

| | Before | After |
|---|---|---|
| Installed p99, calm | 246; 187; 236 | 122; 143; 191 |
| Installed p99 in the failure | 2,992; 1,648; 3,848 | 801; 1,010; 1,984 |
| Installed p99 in the storm | 1,611; 1,839; 1,964 | 1,100; 1,310; 1,400 |
| Installed p99 at the peak | 335; 598; 1,350 | 402; 478; 1,088 |
| Restored p50 | 1,810; 1,406; 1,738 | 1,251; 1,286; 1,940 |
| Restored p99 | 3,267; 2,626; 3,848 | 2,128; 2,265; 3,559 |
| TCP segments a second at the peak, in thousands | 115; 111; 108 | 100; 100; 94 |
| Cores of the controllers' switch threads, calm | 0.75; 0.67; 0.81 | 0.67; 0.67; 0.72 |
| The same at the peak | 1.13; 1.13; 1.19 | 1.12; 1.12; 1.14 |

No target is reached. The peak's latency and CPU time are unchanged within the noise, although it sends less. These runs do not separate the product's share of the gain from the yardstick's.

## Wrong guesses

| Guess | Evidence against it |
|---|---|
| A loop end may cover every task that was added before its barrier reply | The refresh of tunnel counters added its task without a barrier, so its deletion could follow the loop end. It has a barrier now |
| A barrier may always replace the next probe | The late barrier of a round's request then displaced statistics requests: 19 readings in 6 s instead of 32. It no longer postpones the probe of a polled switch |
| Wake-ups dominate an echo | A switch thread wakes about 1,000 times a second for 8,000 round trips |

## On separate machines

In one failure on 48 controllers, paths waited 450 ms between their application and the confirmation of their hops; in the next, 90 ms. In the first, one owner in the failed region applied decisions 627 ms after their proposal, and most others after 200 to 300 ms.
Its host was the busiest, largely with the compiler. Every path across its switches needs its confirmation, so that lag is the likely cause.

## What stands in the way

- The machine is still full during a mass restoration, and the view still turns stale for part of it. A local cluster leaves 100 to 150 ms between the calm age and the bound, which a collection at each end uses up.
- One watermark per feed makes all switches of an owner stale together, although half of them are 130 ms newer. A watermark per probe phase would degrade gradually. Not built.
- New requests could use the late reports of live owners, as restorations do. That would remove these waits, and weaken the promise that searches skip stale links.
- Restorations are ordered by failed link and slot, so few share a write or a sequence of evidence. An order by ingress was not tried.
- `io_uring` was not tried. It would save the polling and the entries into the kernel, but not the TCP work, and needs a second transport where it is unavailable.
