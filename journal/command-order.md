# The order of commands on a saturated switch

**Problem.** During a spine's failure, the p99 time to install was 4.5 s. Each switch had one queue, so a request waited behind every restoration. Deletions also took a quarter of the commands after 1 s.

The figures are virtual time from `CommandOrderTest`: an Open vSwitch at 2,000 changes/s, 4,000 moves at once, and one request 300 ms later. The floor for the moves is 2,000 ms. The reply delay stands for distance or a busy host.

| Variant | Reply delay, ms | Request that starts there, ms | Request in transit, ms | All moves to it as egress, ms |
|---|---|---|---|---|
| One queue, old window | 1 | 1,810 | 1,740 | 2,040 |
| Requests and moves take turns, old window | 1 | 650 | 240 | 2,040 |
| | 50 | 1,040 | 210 | 2,770 |
| | 100 | 1,330 | 310 | 3,630 |
| And a shorter window in four batches (chosen) | 1 | 350 | 80 | 2,010 |
| | 50 | 660 | 140 | 2,060 |
| | 100 | 930 | 210 | 2,140 |

**Turns are not enough.** A new reservation needs five round trips in sequence: the meter, the rule and three signals of the revalidation. Each waits behind what is already in the switch, which was 100 to 250 ms.

**The old window left the switch idle.** Batches merged and never split, so one batch was in flight, and the switch waited for a reply delay after each. Four batches per window gain 26% at 50 ms, and pay for the shorter queue.

**Rejected by reasoning.** A window from the estimated rate: a switch with a burst allowance makes the first batches look arbitrarily fast. A plain lower threshold of latency: a loaded host delays replies by 50 ms or more (emulator-cost.md),
which would shrink the window to 16. So the window is trimmed only down to 128, and shrinks further only above 250 ms, as before.

**Deletions** now get nothing while additions wait, and at most a quarter of the window otherwise, so that they do not delay the next addition. With the old bound of 5 s until they get half,
a saturated switch at 200 changes/s held 1,509 rules where `InstallationTest` allows 1,200. The bound is 3 s.
