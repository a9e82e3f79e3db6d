# Reviewing reservations against the real log

## Problem

The reservation classes had been tested only over an ideal log, and the log only with registers. Nothing ran the
two together under faults, and no test damaged the messages between controllers.

## What reading found

Each has a test in `RetryScenariosTest` or `RequestHistoryTest`.

| Defect | Effect | Fix |
|---|---|---|
| A write that first read the inventory shared its future with that read | The read's 3 s timeout answered `NO_QUORUM`, and the write applied later | A future for the read |
| `MATCH_IN_USE` of an earlier attempt reached a retry with no resolved demand | An exception in `apply` halted the controller | Resolve from the request |
| The history was keyed by `request_id` alone | A second write with that value was acknowledged and not applied | The key covers the body |
| A retry looked its record up by id | It returned another caller's later reservation | Compare with the outcome's index |
| The 17th unretired path was a `CONFLICT` | Proposals looped, and a broken path never became `DOWN` | Wait for a retirement |
| 262,144 outcomes are 13 s at 20,000 writes/s; the client retries for 15 s | A late retry could apply twice | 524,288 outcomes |

Whole-network listings had no bound either: each `ListLinks` copies about 2 MB at 120,000 links and queued for the
background pool. Each service now refuses more than 32 at a time. This was found by reading; no run exhausted the heap.

The larger history holds up to 35,000 writes/s and doubles the history's memory (arrays: 6.5 to 13 MB). The alternative, which
is independent of the rate, is to send the age of the call and to refuse one that is older than the history. It needs an
API field and a map from time to log index, and was not built.

## What the simulation found

`ReservationSimulationTest` runs 40 seeds and six mutants in 10 to 20 s. After the fixes above, 1,500 seeds with 3 to 5
controllers found no further defect. The workload has no matches, never reuses an id, and loses all install notices.

## What fuzzing found

An unchecked exception in a receiver halts the process, so the fuzz tests allow only `IOException`.

- View: an echoed timestamp near `Long.MIN_VALUE` overflowed an age and halted the receiver. It is now clamped.
- Hops: a query with an invalid index was echoed, and closed the connection from the other side. It is now rejected.
- Consensus: nothing in 16,000 damaged messages. The test ends at delivery and does not run the timers afterwards.

Wrong guess: that a path would still install after any damaged confirmation. One that names a future revision blocks
its slot. It is well-formed and false, and peers are authenticated and trusted, so the test does not require that.
