# Switches act on the commit, and replies wait for W once

**Problem.** With a raised W, an installation waited for W twice: the ingress acted only on a visible decision, and the reply waited for a visible confirmation. A restoration waited once.
So reads were faster only at the price of the main job: [127 instead of 102 ms](write-quorum-cost.md).

**The first wait** protected nothing that is promised. A committed entry is never rolled back, so a switch may follow it while a read can still miss it; the write is then still in progress.
The hazard is a takeover: a successor that knew only the visible entries could bring back a released rule. It cannot, since ownership is in the same log. The successor has applied
its own ownership entry, and the previous owner acts on nothing after that entry. `VisibilityTracker` and seven conditions of `IngressState` are gone.

**The second wait** kept a read from showing `COMMITTED` after a reply had shown `INSTALLED`.

| Option | Judgment |
|---|---|
| Keep it | Costs the difference between W and a majority in every installation |
| Reply from the ingress owner's notice | [Was wrong](bugs/WRONG-1-replies-precede-the-log.md) |
| A read of an unconfirmed record waits for its confirmation | Would block for as long as a switch is silent |
| **Reply at the commit of the confirmation; a read that finds its record unconfirmed asks a majority** | Chosen |

The decision is visible before the reply, so every later read finds the record, either confirmed or not. Only in the second case can it have missed the confirmation, and a majority then has it.
The wait for W overlaps the installation. Listings, link reads and new watches need the second round while any record is unconfirmed; they waited for the newest entry's visibility anyway.

**Model.** `model/installation.pml` has 187,670 states, and finds a violation without each of four rules. It abstracts the log. It does not cover a confirmation that
unconfirmed members commit while a replaced process still answers leased reads; by reasoning, such a read could show `COMMITTED` until that lease ends.

**Result.** `AdaptiveQuorumTest`: 12 whole controllers in 4 regions 10 ms apart, 500 reads/s and 25 reserves/s, virtual time. Means in ms; the slow controllers have 150 ms of extra delay, from 3 s before the measurement.

| | Read: majority | Policy | Installed: majority | Policy |
|---|---|---|---|---|
| Only the switches act on the commit | 20.6 | 0.63 | 81.1 | 94.6 |
| And the reply needs only a committed confirmation | 20.6 | 0.63 | 82.2 | 79.5 |
| The same with two slow controllers | 24.7 | 24.6 | 82.9 | 80.7 |

The first change alone misses the target of 10%. With two slow controllers no raised W leaves slack, and the reads gain nothing. Restoration was not timed; it no longer depends on W.
On 5 processes with WAN delays and W = 5, a history of reads, writes and a failed switch passed `check`. `benchmarks/adaptive-quorums` was not run again.
