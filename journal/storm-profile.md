# Where the CPU goes in a storm, at the peak and when idle

**Problem.** In the standard run, the storm and the peak had an installed p99 of 8 and 7 s, with 8% and 9% refused.

**Every run below shared its host with builds and tests**, at load averages of 30 to 160. CPU times and results in virtual time are usable; latencies show only large effects. No target was reached, and the standard run is still to be repeated on an idle host.

## Profile

The standard run with segments, the probes behind barriers, the cheap compiler and a pause limit of 2 s for the emulator. It got 21 to 23 of the 32 cores. Cores per group of threads:

| | Idle | Calm | Storm | Peak |
|---|---|---|---|---|
| Switch threads of the controllers | 4.8 | 5.5 | 7.2 | 6.1 |
| Switch threads of the emulators | 3.9 | 4.4 | 6.1 | 5.2 |
| Of these two, in the kernel | 5.2 | 5.5 | 5.8 | 5.8 |
| State threads | 0.4 | 1.1 | 2.2 | 2.4 |
| Consensus threads | 0.9 | 1.4 | 1.0 | 1.2 |
| JIT compilers of controllers and emulators | 0.6 | 2.0 | 2.4 | 1.9 |
| API threads | 0 | 0.9 | 0.7 | 1.5 |
| Everything | 11.7 | 18.2 | 22.8 | 21.6 |

The storm had an installed p99 of 8.4 s with 12% refused, and the peak 11.6 s with 39% refused. No thread used more than 0.6 cores, and the Java profile has no single hot spot.

**Why requests are refused.** A local cluster of this size probes every 260 ms. With the relays, the median age of a read is 370 ms when calm, so a scheduling delay of 130 ms makes an owner's whole feed stale. At the peak, 4,000 to 25,000 switches were stale in most seconds, in groups of whole feeds.

**The floor of the idle cluster.** The 115,000 echoes a second cost 76 us each in the switch threads, 45 of them in the kernel. `perf` puts most of that in `send`, which also runs the receiver's TCP input on loopback.
A period above 380 ms leaves no time for the relays, so 30,000 switches need at least 79,000 echoes a second: 3.6 cores of kernel time alone. The target of 3 cores is below that on this kind of host.
For the same reason, the cost of a write on a switch is its number of round trips, not its commands.

## Changes

| Change | Gain by itself |
|---|---|
| A barrier replaces the echo by its reply, not when it is sent | In virtual time, a switch that executes 200 commands/s under 300 reserves/s had an age of up to 605 ms, and now at most 162. A switch that answers echoes in order gains nothing |
| A used sentinel is replaced with the next probe, and its barrier counts as one | One round trip fewer per write to a quiet switch, by counting. Not visible in the CPU times |
| A report that repeats its feed's claim skips `SwitchClaims` | That was 102 of the switch thread's 968 Java samples in the storm. Not timed |
| The metrics count links outside the state thread | That was 13 of its 228 samples when calm, in single long tasks. A `status` call still counts there |

These change the yardstick, not the product:

| Change | Gain by itself |
|---|---|
| The [cheap compiler](one-machine-throughput.md) below four cores per controller. The standard run has exactly two, and got the default | 5,000 switches and 3 controllers on 7 cores, one run each: compilers took 1.7 cores when calm and 1.6 in the storm, and then 0.5 and 0.7. Only the first run had a profiler |
| The emulator pauses its traffic model for 19 times its last duration | It had 60% of the Java samples of the emulator's thread in the storm, and 46% with a limit of 2 s. The limit is now 5 s; its share was not measured again |
| The preload has one request in flight per 7 switches | 1,024 requests at 290 ms allow 3,500 writes a second, which was the measured rate. With the larger window and 21 cores the preload took 67 s, so the gain on an idle host is unknown |

**All but the preload window together**, at 5,000 switches and a sixth of the rates, in the order of the rows. The host's load varied between the runs, and a third pair was cancelled for that.

| | Preload, s | Calm, ms | Storm, ms | Peak, ms | `STALE_VIEW` in failure, storm, peak | Cores: calm, storm |
|---|---|---|---|---|---|---|
| Before | 46 | 354 / 1,110 | 1,229 / 6,783 | 2,171 / 7,840 | 645, 8, 2,927 | 4.2, 5.5 |
| After | 31 | 330 / 1,149 | 947 / 6,591 | 1,753 / 7,164 | 228, 23, 3,184 | 4.0, 4.7 |
| Before | 37 | 171 / 461 | 686 / 4,968 | 1,481 / 5,407 | 0, 2, 609 | 5.3, 5.6 |
| After | 24 | 150 / 326 | 180 / 2,828 | 1,004 / 5,542 | 0, 0, 180 | 4.4, 5.2 |

The compilers account for the saved CPU time; the switch threads did not get cheaper.

## Wrong guesses

| Guess | Evidence against it |
|---|---|
| Link probes and their retries dominate a storm | Flapping ports are limited to 500 probes a second per controller, and no method of the probers is among the 60 largest of the switch thread. Applying the other owners' reports takes 30% of its Java time |
| The 20 ms scan needs timers | The loop itself is 2% to 4% of that thread's Java samples, and Java is under half of the thread |
| The check of a quarter of the links, and `NetworkMonitor` | 3% of a state thread, and 0.2 cores in the background pools |
| A flag that lets an echo wait for one barrier is enough | Each late reply cleared it, so a stream of barriers still held the age at 203 ms. The wait is now bounded by the time of the last probe |

## Not tried

- [The permit at the commit](write-permit.md) on spare cores: there were none.
- Sending the loop end of the evidence together with the rule, which saves another round trip per write.
- Several switch threads. They add no capacity on one saturated machine, and matter only where one thread is full.
- Probing all switches of an owner together, so that its feed is fresh part of the time under overload. A burst of 1,900 echoes would block the thread for about 50 ms.
