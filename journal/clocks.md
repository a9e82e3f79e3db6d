# Which clock a controller uses for what

**Problem.** `Scheduler.getNanos` follows forward steps of the wall clock, so that a suspend expires leases. Its differences are upper bounds of elapsed time. Some code used them where only a lower bound is safe (WRONG-692), and the log's time could never recover from a fast clock (WRONG-691).

**Rule.** A time that must have passed, or that someone subtracts from an age, comes from `getMonotonicNanos`. An age, a lease or a deadline comes from `getNanos`. The wall clock itself only gives dates.

Using the monotonic clock for all of `HealthMonitor` was rejected on paper: a suspend of the prober would then give the same short sample that a step of the echoing side gave. The round trip is an upper bound minus a lower bound, so a wrong sample is always too long, and the median drops it.

## The wall clock

| Use | Why it stays |
|---|---|
| `DecisionLog`, `OwnershipTokenLog`, `UpgradeFinalizer` | Dates of events and `changed_at`. The 10 s that separate two failures of a link use these dates too, so a step can split one `LINK_FAILED` in two, or join two that are up to 15 s apart |
| `LeaderRole`, the time of a recovery | Identifiers must exceed those of lost entries, and nothing else survives the loss |
| `QuorumHistory`, `CertificateAuthority`, the emulator's events, benchmark histories | Dates that are shown or stored |
| The web page | Axes of charts, and the age of its data |
| `ProcessClock` | The source of `getNanos` |

## Lower bounds

| Use | What an upper bound did |
|---|---|
| `HealthMonitor`, the delay of an echo | Too short a baseline, and a degraded controller |
| `TimedFlowCache` | An early confirmation |
| `TokenReplica`, the lease of a removed member | An early confirmation of a revocation |
| `ResizePacer` | A burst that was not repaid |
| `UsageSampler`, the wait and the interval | Too low an age, or rate |
| `ViewWatch`, `watch_elapsed_ms` | Too low an age at the client |
| `DuplicateDetector`, the hold-down | A duplicate datapath id was accepted early |
| `RequestMemoryRules`, `FenceTracker`, the view's hold times | These were monotonic before |

## Upper bounds

The other uses of `getNanos` were classified from a list of all calls, not each by a test.

| Use | Effect of a step |
|---|---|
| Read and token leases, ages of the view, fences, readiness | They expire early, which is safe. The leader's wait for leases counts ticks |
| Elections, failure detection, owners, link probes | As after a pause of the process |
| Deadlines of requests, searches, preemptions, loads and streams | An early timeout or retry |
| Windows, pacing, backoffs, damping, sentinels' maturity, the quorum policy | One early action or wrong sample, with no effect on an answer |
| Uptime and durations in metrics and logs | One value is too high |
