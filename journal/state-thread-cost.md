# What the state and admission threads spend

**Problem.** At the peak of the standard run the 16 state threads took 4.3 cores, or 13 us per write and controller. On separate machines a restored path cost each of them about 20 us.

**Floor.** A write touches about 25 cache lines that are not cached, in a dozen structures. At 100 ns each that is 2.5 us without overlap, and the prefetcher already overlaps them.

**Alone,** `benchmarks/StateScaling.java` at the reference size, on a busy host: 4.8 us per write with its confirmation, 4.5 us per move off the busiest switch, and 3.6 us for that move's confirmation.

| Share of a move and its confirmation | % |
|---|---|
| Prefetching, which is the time of the cache misses | 34 |
| Shared rules | 19 |
| The index by link | 14 |
| Bookings of links and tables | 13 |
| Sizes, events, parsing, the record | 20 |

I expected a hot spot behind the step from 2.3 us in 0.3.0. There is none: it is the index and the shared rules, which restoration needs. So applying is about a third of what a state thread pays at the peak.

**In a cluster** of 4 controllers at saturation, the state thread spent 44% applying, listeners included, and 21% in periodic scans. Those scans grew with the backlog, and so prolonged it. No change below was timed by itself, since equal runs differed by more.

| Cost | Share of its thread | Change |
|---|---|---|
| Testing the path of every overdue write, every 50 ms | 8% | The interval is a quarter of the age of the write; 6% remain |
| Testing every awaited release for an unreachable ingress | 2% | No stream |
| Scanning all awaited records every 20 ms for deferred refusals | 10% of admission | The period is 10 us per scanned record, from 20 to 200 ms. With 5 us the share was still 9% |
| Counting the uses of access ports | 2% | One flat table; a plain reservation marks a port only at its first use |
| Removing and adding all links of a moved record | 4% in a failure | Only the links that differ. Confirmations and resizes prefetch only what they change |
| Planning restorations in batches of 2 ms, each with two hand-offs and a proposal | | 20 ms while every search succeeds |
| Confirmations of restored paths overtook the restorations of the others | 40% in a failure | They share the queue of restorations |

The largest gain came from [compiled code](aot-training.md): half of the samples in Java had been in the interpreter or in the fast compiler's code.

**Not done.** Listeners already decode only the records of owned switches and of their own share. `PathConverter` did not appear in these profiles. The [permit at the commit](write-permit.md) still needs spare cores to measure.
