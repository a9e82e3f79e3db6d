# Large removals move their paths first (LOSS-600, MINOR-605)

**Problem.** A removal [books its detours](refused-removals.md) in one step of admission. That step grew with the link: its moves filled many blocks, its plan exceeded a peer message,
and with 250,000 reservations it stalled the leader until that lost its term.

**Invariant.** An unforced change never commits before a detour, wherever the detours are valid without it. An interruption leaves every reservation on a working path.

| Option | Verdict |
|---|---|
| Only delay the reply until the last move | Built, for version 4. It makes the reply true, but a change of leader still loses detours, and the stall remains |
| One log entry of any size | Not built. An entry has at most 2 MiB, and the stall remains |
| Log the plan in parts, and apply it with the change | Not built. Every replica would stall, and the format would change |
| Drain the link internally | Not built. A drain moves 2,000 paths per second in another order than the plan, and outlives a failed request |
| **Commit the moves in batches, then plan again, and commit the rest with the change** | Chosen |

The first plan covers all reservations, so a removal that does not fit is refused before anything moves. Up to 200,000 hops, counting 16 more per path, nothing else changes.
A batch carries the real change, so the leader checks its fence and token each time. It then makes the moves that still apply, and logs the change as refused, with the moved slots.
Replicas apply nothing new; only the proposal needs version 5. The price is that a competing reserve can take a detour between batches. The link then stays, and the reply is `OUTCOME_UNKNOWN` with the number of moves.

## Wrong guesses

The scripted tests passed at once, and the real processes then failed three times.

- Reoptimization moved paths back to the shorter link between batches. The leader now rejects such moves until the change commits, or 20 s after the last batch.
- The rules of the batches delayed the link reports, so the last plan got `STALE_VIEW`. Ages now end at the arrival of the request, as in a reserve.
- Batches do not make every size feasible. One of 631 detours with 300 hops took 0.3 to 4 s, mostly beside the switch threads' work on earlier ones, and the plan of 35,000 took 10 and 20 s. Hence the limit of 8 million hops.

## Measured

Three controllers and the emulator shared 4 cores of a busy machine, so these are single, noisy runs. A link with 115,195 reservations and 1,500 new ones per second was removed in 21.9 s.
Reserves on another link took a median of 1.0 s meanwhile, and at most 3.8 s. In a second run the first request ended with `OUTCOME_UNKNOWN`, and its repetition succeeded.
The removal with 250,000 reservations, which had lost detours without any fault, moved all of them in its first request.
