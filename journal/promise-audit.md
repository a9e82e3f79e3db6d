# An independent audit of the promises

`bench` and `check` use the Java client, which adds a `request_id` and retries, and they came from the same
reading of the design as the product. `audit/` was written from the promises alone, over plain HTTP, and with its
own OpenFlow switch. Runs used 5 or 7 controllers, 14 emulated switches and round trips of 4 to 40 ms, on 3 cores.
One round of 8 fault scenarios records about 20,000 requests.

No run showed a lost write, an overbooked link, a stale bandwidth or path, two owners in an epoch, an accepted
stale command, a false age, or a write acknowledged by a minority.

## Defects

| Finding | Cause | Change |
|---|---|---|
| A PUT without `request_id` waited in a paused controller's socket. Its retry was booked and released elsewhere, and the first attempt then recreated the reservation: 16 of 16 ids | A request under 1 s old may move past a tombstone, and its age started when it was read | `PauseDetector`: for 1 s after a pause of 500 ms, requests are checked against the index before the pause. 0 of 16 |
| A read said `COMMITTED` after the write said `INSTALLED`, during a release: 1 of 1,267 pairs | The release ended the read's wait, and the skipped confirmation is never logged | The read answers from the newer state |
| The same during a kill, pause or partition: 4 of 1,327 | The read waited 250 ms for the logged confirmation, less than a failover | 2 s. **Reduced, not removed**: see below |
| `GET /v1/links?port=1` said "switch is required" | | The message names the port |

## INSTALLED can still go backwards

With the 2 s wait, two of the next three reported runs had one such read each (of 1,339 and 2,076), at the start of a partition.
A write returns `INSTALLED` on a direct notice, which only two controllers know.
If the others lose both, they cannot tell an installed path from a stuck one until a new owner confirms it.

| Option | Verdict |
|---|---|
| Reply only on the logged retirement | Exact. By the model in [reservation-protocol.md](reservation-protocol.md), the worst region goes from 114 to 129 ms. Built afterwards |
| Fail the read at the timeout | Exact, but a reservation with an unreachable ingress could never be read |
| Ask the controller that got the notice | It can be the one that is cut off |
| A longer wait, and a documented limit | Tried first. The audit still failed on it |

## Expectations that were wrong

These probes first demanded more than the design promises, and were changed. The limits are in `docs/guarantees.md`.

- **Minimum delay on any controller.** 1 of about 130 sequential requests got 640 us where 196 us was free. The
  probable cause is a replica that had not applied a release made on another controller; the search is local by
  design. The oracle still demands the exact outcome everywhere, and the exact delay on a controller that made or read
  the last write. An exact search would need a read barrier before it, or a proof of the full links that it avoided.
- **A raised `delay_us` shows at once.** The reservation is rerouted or becomes `DOWN` shortly after the change,
  as after a link failure. The probe now waits for that.

## The checker

The state of one id is small, so the search keeps a set of configurations and advances it at each reply.
Unknown writes stay pending for ever and would double that set each. Keeping only the configurations with
minimal sets of them, and rotating the hot ids, keeps a check at a few seconds. The self-test compares the search
with all permutations of 2,000 random histories.
