# The memory of requests is a promise in time (LOSS-11, MINOR-22)

**Problem.** Outcomes and cancellations were bounded by counts. Another client's 540,000 releases, sent in 17 s, evicted them, and a late retry then took effect twice
(LOSS-11-evicted-request-history.md). A bounded state must either forget or refuse. The earlier fix forgot; this one refuses.

**Invariant.** An entry of `RequestMemory` stays for 15 minutes of logged time. Admission refuses a write whose entries do not fit, before it changes anything.

## What needs an entry

Only a write with a `request_id` of the caller and no fence, and a cancellation. Without a `request_id` no retry can be recognized, so plain `curl` calls are never refused.
Remembering writes with a fence too would take 18 million entries at 20,000 writes/s. Their retries carry `retry_age_ms` or the old fence, and the ring's horizon stops both.

The ring and the list of the last 131,072 cancellations stay. The first plan deleted that list, but a quiet cluster would then forget a cancellation after 15 minutes that 0.3.0 kept for months.

## Time

| Option | Verdict |
|---|---|
| The leader's wall clock in each block | A forward step expires everything. Clamping each difference to a few seconds still needs blocks while idle, and a clock that steps often runs fast |
| Each leader logs the duration that its monotonic clock has measured, less 1% | Chosen. Leaderships do not overlap in the log, so the sum is a lower bound of real time. Downtime does not count, which only extends the memory |

The leader logs a duration every 5 s, and only while an entry can expire or the ring has evicted within 15 minutes, so an idle cluster stops writing.
The checkpoints (sequence number, time) also convert a `retry_age_ms` to a sequence number in a process that has just started, which ends MINOR-22.

## Layout

Sizes are computed for 1.9 million entries in one copy of the state.

| Option | Bytes per entry | Cost |
|---|---:|---|
| A larger ring with its two indexes | 67 | Rehashes a million entries on the state thread, never shrinks, and a snapshot copies all of it |
| A queue with one index | 34 | The same |
| A sorted array per 5 s | 16 | 180 binary searches per lookup |
| Immutable generations of 30 s or 60,000 entries, with a bucket index | 17 | Chosen. About 32 independent lookups. A snapshot and a new leader share the closed generations, in their stored form |

Measured with 1.9 million entries on a loaded host: a lookup that misses takes about 4 us, closing a generation at most 8 ms, capturing a snapshot 3 to 6 ms, and the snapshot has 30.4 MB.
A reserve makes two lookups at the leader, so a full memory costs about a sixth of the admission thread at 20,000 writes/s, and an empty one nothing. A filter over all generations would lower that; not built.

## Shares

A fixed share per token wastes the memory on a cluster with one busy application, and a pure pool lets one token refuse all others. So two thirds are a pool, and the last third
is open only to tokens below their share. The shares add up to half of that third, because a token that is created later must find room while the others' entries remain.

## The upgrade

Releases before 0.4.0 did not record which writes had a fence. The first advance of the clock therefore imports the whole ring and all cancellations, up to 786,432 entries (13 MB).
They count against no token: on a heap of 256 MiB they would otherwise refuse every unguarded write for 15 minutes.

## Rejected: trusting the memory for a retry that is not found

A retry without a fence whose `retry_age_ms` is under 15 minutes could run if the memory lacks it. But its first attempt may have had a fence, and be evicted from the ring.
That retry was safe in 0.3.0, so it still gets `OUTCOME_UNKNOWN` once the ring has turned over. A filter of the evicted keys would settle most of them, for about 16 MB more; not built.

## As built at commit 9f978fd3

### Retries

To retry a reserve, resize or release, send the same random, non-zero `request_id` in every attempt; at most one takes
effect. Once an attempt had an unknown outcome, also send `retry_age_ms`, the time since the first attempt. A retry that is not found,
and is older than the last 524,288 outcomes, then has no effect and gets `OUTCOME_UNKNOWN`; read the reservation. An unknown outcome is settled only by a later success,
`NOT_FOUND`, `ALREADY_EXISTS`, `NO_PATH`, `NO_CAPACITY`, `MATCH_CONFLICT`, `QUOTA_EXCEEDED` or `REVISION_MISMATCH`. A retry of a reserve or resize gets `NOT_FOUND` if the
reservation has been released since the attempt that took effect.

| The cluster remembers | For at least |
|---|---|
| The outcome of a write with a `request_id` and no [fence](abandoned-writes.md#abandoned-writes) | 15 minutes, whatever the load. Restarts and times without a leader only extend that |
| A `cancel_request_id` | The same 15 minutes, and the last 131,072 |
| Any outcome | The last 524,288, and the last 131,072 successes. Beyond them, a write with a fence is protected by its `retry_age_ms` or its original fence |

The 15-minute memory never forgets early. When it is full, a write that needs an entry gets `OVERLOADED` and has no effect; other writes continue.
All tokens share two thirds of it. Each token can also always hold a sixth of it, divided by the number of tokens, unless that number has more than doubled within 15 minutes.

| Smallest heap | Entries | Sustained entries/s, shared | Guaranteed to each of 3 tokens |
|---|---|---|---|
| 256 MiB | 123,000 | 86 | 7 |
| 2 GiB | 3,570,000 | 2,500 | 200 |
| 3.3 GiB or more | 6,000,000 | 4,200 | 350 |

A release with a `request_id`, a `cancel_request_id` and no fence needs two entries.
