# Restoring the busiest ingress first: built, and reverted

**Problem.** The standard run restored a spine's paths with a p50 / p99 of 1,381 / 3,273 ms, where the busiest ingress forces 2,012. The failed links take turns in the restorer's queue, and a busy ingress uses few of them, so most of its paths are proposed last.
I expected a p99 near the floor if they came first. **The standard run showed no gain, and perhaps a loss**, so the product keeps the earlier order.
The whole design is in the commit "Let one failure's paths pass a late restoration window", and the next commit removes it. It has not been timed with a machine per controller, where it is likeliest to pay.

## What the busiest ingress executes

An emulator that logged each command, with 3,498 moves at one ingress (600 switches, Zipf exponent 1.2). In the six periods of 250 ms in which the switch was saturated, it executed 3,007 commands:

| Ingress rules added or overwritten | Sentinels | Meters and rule deletions, from concurrent requests |
|---|---|---|
| 94.8% | 2.4% | 2.8% |

A move is one command already, and the evidence limits itself, since its requests wait behind the moves. There was nothing to remove. Groups gain little too ([ingress-indirection.md](ingress-indirection.md)).

## What was built

| Step | Reason | Effect by itself |
|---|---|---|
| 1. Within a priority, the ingress with the most reservations first. The failed links keep one turn in 16, and all turns while searches fail | Its queue is the critical path, and its moves can share writes | Not separated from 2 and 3 |
| 2. Batches of searches grow from 64 to 1,024 | Each batch waits twice for the busy state thread | |
| 3. No share is taken over while local proposals are undecided | A slow log made every share look stalled | No duplicates in one test in virtual time |
| 4. The leader repairs a conflict on its admission thread, within 1,024 switches. A refusal is no latency sample of the window | Searches in the pool expired, and those paths passed the backlog twice. Step 1 raised them from 1-16% of the paths to 7-23%, since all controllers then compete for the same links | 0 to 53 conflicts per failure are left, instead of hundreds |
| 5. The first 6 base windows of broken paths may start although the window is late | A late window held a controller's last paths until its first ones were confirmed, which step 1 makes the slowest | Proposals end earlier; restorations do not |

Cheapest first was not built: the cost of a move is its new shared rules, which only the leader knows, after the search.

## The standard run

Seed 4405, floor 2,010 ms, alternately on 32 cores. Times are in ms.

| | Before | Steps 1 to 4 |
|---|---|---|
| Restored p50 / p99 | 2,329 / 4,407, on a disturbed host; 1,588 / 3,277; 1,584 / 4,037 | 1,489 / 3,056; 1,496 / 4,362; 1,606 / 5,464 |
| Installed p99 in the failure | 1,927; 1,346; 1,345 | 1,760; 1,402; 2,214 |

Earlier builds had a restored p99 of 2,884 to 3,916. With floors of 347, 577 and 5 ms, rings, the mesh and uniform endpoints had 2,008, 3,699 and 2,214. So on one machine the processors set the tail, and not the ingress.
**The cause of the two long tails is not established.** Step 5 was my best guess, and was not timed on 32 cores.

## Scaled runs

Three controllers on 6 cores of a host with a load average of 40 to 80, where equal runs differ by a factor of two. Each column is one seed; the cells are the restored p50 / p99.

| 2,500 switches, about 8,000 paths | | | |
|---|---|---|---|
| Before | 1,749 / 2,781 | 1,388 / 2,189 | 1,336 / 1,972 |
| Steps 1 to 3 | 1,127 / 1,674 | 785 / 1,366 | 883 / 1,355 |
| Steps 1 to 4 | 1,301 / 2,267 | 1,055 / 1,755 | 1,188 / 1,765 |
| One build, without the inline search | 1,254 / 2,383 | 950 / 1,492 | 1,778 / 3,684 |
| That build, with it | 1,077 / 1,757 | 1,014 / 1,677 | 902 / 1,521 |

**The first row misled me.** That build's AOT training had run on a busy host, and ended in its preload, before any failure. Each build has its own cache, so only the last two rows compare like with like.
With the same flaw, 1,000 switches with 500 changes/s and floors of about 1,415 and 1,060 ms had a p99 of 1,890 and 1,605 before, and 1,731 and 1,303 with steps 1 to 4.

Step 5, switched within one build, in pairs that ran side by side. The first four pairs have 3,500 switches, and the others 4,500:

| | Without | With |
|---|---|---|
| Restored p50 | 869; 1,221; 1,081; 934; 1,430; 1,717; 1,227 | 1,140; 1,455; 1,114; 1,006; 1,613; 1,957; 1,382 |
| Restored p99 | 2,021; 1,768; 1,765; 1,606; 2,455; 2,908; 2,328 | 1,493; 2,490; 1,573; 1,453; 2,342; 4,132; 2,531 |
| Proposed p99 | 1,569; 760; 716; 582; 1,068; 2,374; 565 | 898; 977; 638; 862; 920; 791; 779 |
| Duplicate proposals, a following storm included | 23; 25; 23; 94; 1,262; 2,980; 3,549 | 42; 964; 21; 123; 22; 41; 24 |

On a full host, an earlier proposal only waits in a later queue.

## The cost of a path

In a profile of 11,500 moves, with the background load of those seconds, the switch threads had 5,069 samples, the state threads 2,242, the searches 756 and admission 699. A third of the switch threads' samples were in the kernel.
The state thread has no hot spot: the largest parts are the prefetcher and the index by link, with 7% each. A fifth to a quarter of its samples were interpreted or in the fast compiler's code.

Two small changes stay, neither timed by itself: admission prefetches the record and the links of a move, and a scan does not decode a record that awaits its decision.

## Wrong guesses

Each rests on one run.

| Guess | Result |
|---|---|
| `-XX:+AOTCompileEagerly` with `-XX:+SkipTier2IfPossible` removes the cold code | 19% of the state threads' samples were still cold, against 20% |
| Delaying all evidence by 1.5 s frees the processors for the moves | The p50 was 1,041 instead of 953. The p99 rose from 1,920 to 2,738, probably because the window waited for confirmations |
| A starved controller shrinks the command window of the busiest ingress | It stayed above 140, and a minimum of 512 left the p99 at 4.5 s instead of 4.4. The ingress lacked input |
