# Batches that grow with the load

**Problem.** At 20,000 writes/s the standard run saturated its 32 cores: the installed p99 was 5.0 s with 15% refused, against 1.4 s for 0.3.0.

**Method.** Two scaled runs on 6 cores of a host with a load average of 40 to 100, where equal runs differ by a factor of two in latency and by a fifth in CPU time.
The *deep* one has 3 controllers, 5,600 switches and 4,100 requests/s. The *wide* one has 8 controllers in 8 regions, 1,000 switches and 6,000 requests/s. Neither shows costs that grow with the square of the controllers.

## Where the CPU goes

| Cores | Standard run, calm | Deep run, calm | Deep run, peak |
|---|---|---|---|
| Switch threads of controllers and emulators | 9.8 | 1.8 | 2.4 |
| Consensus and disk threads | 3.9 | 0.5 | 0.25 |
| State threads | 1.6 | 0.2 | 0.4 |
| API threads | 0.9 | 0.2 | 0.45 |
| JIT compilers | 2.0 | 0.9 | 1.0 |

- Probes are 54% of a switch thread's socket writes even at the peak. The rest is about four per write: a meter, a rule with its loop end, and two rounds. Each needs the previous answer, so none was removed.
- A log batch costs the same whatever its size, and there were 333 a second at any rate. Each also makes every owner send hop confirmations to up to 15 peers. Only saturation made them fewer.
- The leader wrote one block per iteration of its event loop, and every controller sent it proposals each millisecond. A block of a few decisions is a log entry on 16 replicas, and too short to prefetch for.
- The Java client sent about one call per message, and each woke three threads of the controller.
- The reads of owners and links are 4% of the requests and took half of the API threads. They are unary calls, and the AOT training made too few to compile them.
- The sweep for better routes took 30% of the search threads, and may start 2,000 moves a second.
- In the standard run, 54% of the samples of `bench` were in up to 12 C2 threads, at the priority of its dispatcher. They exit when idle, so a comparison of two thread listings misses most of them.

## Changes

| Change | Gain by itself |
|---|---|
| The log's batch interval follows its byte rate, up to 12 ms and half of the round trip to a majority. Proposals and blocks wait half of the extension | By counting, a quarter of the batches from 12,000 writes/s. Nothing changes below about 3,500 writes/s, or in one region. It adds about 10 ms to a commit at those rates, also with spare CPU |
| The Java client spaces the batches of overlapping writes by 1/32 of their latency, at most 8 ms. Reads and cancellations go at once | Not timed by itself |
| The sweep pauses for up to 14 s while the log has over 4,000 decisions a second, and catches up afterwards. Drains keep their pace | By counting, 6,700 fewer searches a second during a burst. The first version slowed it eightfold without a limit, which broke the documented two minutes for a return |
| The AOT training has a phase of unary reads | Interpreted samples of the API threads at the peak: 264 of 762 and 232 of 820 before, 45 of 775 after |
| `bench` has one C2 thread at a lower priority, with less inlining, and a bounded young generation. This changes the yardstick, not the product | Its compilers took 0.13 cores at the peak of a wide run instead of 0.34 and 0.39 |

The first three together, in one pair of wide runs, where the log's rate gave an interval of only about 4 ms: 5,301 writes/s instead of 4,771, and an installed p50 / p99 of 2.6 / 6.2 s instead of 3.5 / 8.1 s. That is within the noise.
The history of an overloaded wide run passed `check`. The simulators rarely reach these rates, so 20 seeds of the whole-controller simulation were also run once with a constant extension of 9 ms, and passed.

## The standard run

Seed 4405 on 32 idle cores, three runs per column; the last two columns alternated. They have the first version of the sweep, and not the options of `bench`. Times are in ms.

| | Commit 4e932384, earlier | These changes | Also with link ages from a write's arrival |
|---|---|---|---|
| Installed p50 at the peak | | 1,838 on a noisy host; 1,020; 846 | 1,080; 691; 1,047 |
| Installed p99 at the peak | 3,467 to 5,784 | 5,730; 2,279; 1,717 | 2,200; 1,251; 2,290 |
| Refused for load | 85 to 49,249 | 34,000 in the first run | None |

The calm p50 was 113 to 122, and the preload took 20 to 27 s. The target of 400 is missed, and 0.3.0 had 1,374 to 1,522.
The machine is still full: the switch threads of controllers and emulators took 7.7 and 6.5 cores, the state threads 4.5, C2 2.4, the API threads 1.8 and the consensus threads 1.6.
So half of it exchanges messages with the switches, and two thirds of that half does so when calm too.

## Wrong guesses

| Guess | Evidence against it |
|---|---|
| The busiest ingress exceeds its 2,000 changes/s | 540 writes/s on one switch, as at the peak, with spare CPU: installed p99 285 ms, and no refusal for load |
| The pacing of sentinels sets the p99 | In a model of the pools with Zipf arrivals, it delays only the p99.9, to 98 ms |
| The AOT cache's raised thresholds keep the unary path interpreted | `Tier0ProfileDelayFactor=1` changed nothing. The calls are too rare for the ordinary thresholds too |
| Compiling the trained methods at the start empties the compiler's queue | With `AOTCompileEagerly` the compilers took 0.53 cores at the peak, against 0.54 |
| Compiling only methods with 32,000 calls saves more than it costs | In one pair, the compilers fell by 0.08 cores, and the state, API and switch threads rose by 0.12 |
| Applying a decision has a hot spot | Its profile is flat, as [before](state-thread-cost.md) |

**Not built.** Reads of owners and links on the multiplexed stream, which needs a new protocol version. A lower priority for the controllers' compilers: a starved compiler thread [delays safepoints](one-machine-throughput.md).
