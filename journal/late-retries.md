# Retries that outlive the request history

**Problem.** The state machine keeps 524,288 outcomes and the client retries for 15 s. Above 35,000 writes/s, a retry
could find its first attempt evicted and take effect again: a resize overwrote a later one. The cluster has run at
60,000 writes/s. `RetryScenariosTest.retryWhoseOutcomeIsEvictedHasNoEffect` reproduces it.

A random `request_id` that is not in the history is either new or evicted. No bounded history can tell which, so the
request has to say more.

| Option | Why not, or cost |
|---|---|
| A larger history, or one bounded by time | About 70 bytes per entry on every controller, and it only moves the limit |
| Refuse writes while the history turns over in less than 15 s | Caps the cluster at 35,000 writes/s |
| A client timestamp, refused below the newest evicted one | Safe under any delay, but a client with a slow clock is refused for ever, and one with a fast clock blocks all others |
| A log index that the client saw before its first attempt | Needs no clock, but a new or idle client pays an additional round trip for every write |
| **The age of the retry** | Chosen: nothing changes for first attempts, and no clocks are compared |

The receiving controller samples its applied index every 250 ms, and converts the age to an index that precedes all
attempts. The state machine rejects the retry if it has evicted any outcome after that index. The conversion starts before
a pause of the controller, and allows 2 s for transmission. An attempt that the network holds for longer is followed by
its cancellation, since the client fails over after 1.75 s. A controller with no sample that old uses index 0, so it can
only be too strict, and the client tries the next one.

The index is a new field of the command, so logs of 0.1.0 replay as before.

A review left two cases open: a retry without `retry_age_ms`, and a first attempt that the network delays past 524,288
other writes and that is proposed before its cancellation is read. Both are identical, byte for byte, to a new request. Only
the log index of the fourth option would tell them apart, at a round trip per write for an idle client.
