# Restore and membership changes

Both were first run by following the operator's procedures on real processes, under a write load.

## Which numbers a restored cluster may reuse

A backup at log index i omits what the old cluster did afterwards, but switches and watchers remember it. The first
version raised only the epochs, and continued the log at i + 1. Reading the watch code against it showed a silent gap:
a watcher that resumes at an old index above i gets only later changes, and keeps reservations that no longer exist.
Revisions and rule cookies are log indexes too, so they also got a second meaning.

| Option | Cost |
|---|---|
| Put the cluster id into the resume token | An API change, and it fixes only watches |
| Continue at i + 2^36 | None. 2^36 entries are 39 days at 20,000 entries/s, and the 48-bit cookie allows 4,096 chained restores |

We chose the margin. An old index is then behind the snapshot, which already means "send the full state". An index
ahead of the log is awaited for 1 s, since the controller may only lag, and then also gets the full state. Resetting at
once would send all reservations on many ordinary failovers. Two restores of the same backup still share indexes.

## Add and remove as a read-modify-write

`add-controller` and `remove-controller` derive the new member list from the local one, and the leader accepted any
list. On a lagging controller, that undoes the previous change; on a restarted one, whose list includes its config
file, it brings removed members back. Sending "add" or "remove" to the leader would avoid it, but the log's interface
also replaces many members at once. The request therefore carries the ids it was derived from, the leader refuses a
mismatch as retryable, and the client repeats it.

## Smaller findings

- `drain` failed for any controller that the client's URL list did not name, such as every added one.
- `drain` reported "can be stopped" when stopping would have lost the majority. It now refuses.
- Adding a controller that was not running ended in `OUTCOME_UNKNOWN` after 15 s. The command now asks it first.
- A removed controller reported "an election is in progress" for ever.
