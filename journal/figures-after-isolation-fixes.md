# The standard run after the fixes of losses, leaks and shared limits

`CHECK=true benchmarks/standard-run 6101` ran three times each on release 0.4.0 (77f92c15) and on f503d8f0, alternately, on 32 otherwise idle AMD EPYC cores, without a warm-up run.
Every run did the same work, about 260,000 operations on 30,000 switches and 200,000 reservations, and `check` passed after each. Cells list the runs in order.

| | 77f92c15 | f503d8f0 |
|---|---|---|
| `local up`, s | 41, 36, 33 | **74, 64, 65** |
| Preload, s | 23.9, 24.6, 21.9 | 25.0, 21.7, 20.9 |
| Calm installation, p50, ms | 119, 124, 121 | 120, 117, 117 |
| Calm installation, p99, ms | 196, 171, 169 | 170, 159, 160 |
| Restoration, p50, ms | 1,466, 1,338, 1,188 | 1,233, 1,025, 1,200 |
| Restoration, p99, ms | 2,554, 2,572, 2,402 | 2,525, 2,363, 2,478 |
| Installation in the storm, p99, ms | 1,961, 2,826, 1,651 | 2,370, 2,325, 1,991 |
| Installation at the peak, p50, ms | 1,406, 1,223, 1,148 | 1,557, 1,168, 902 |
| Installation at the peak, p99, ms | 2,814, 2,947, 2,708 | 3,834, 2,691, 2,196 |
| `OVERLOADED` replies | 0, 0, 0 | 1, 0, 0 |
| Static rules | 720,000 | 900,000 |
| Whole run, s | 203, 205, 193 | 251, 229, 233 |
| Time that the cores waited for their host, s | 1.4, 4.8, 1.5 | 7.8, 2.6, 1.6 |

The ranges of all latencies overlap, or nearly so, so three runs show neither a cost nor a gain for the main job.

**The start of the full-size cluster takes 29 s longer, by the medians.** It has not been profiled. The candidates are the additional static rules of every switch, and the additional probes of each link's MTU.

Later commits changed the planning of removals and preemptions, the probes of table limits, and the fragment mode that an owner sets when it lists a switch. They are not in these figures.
