# `status` listed no refused rule after a restart with a small table

**Problem.** Once, on an overloaded host, `KernelDatapathTest.restartedSwitchGivesNoFrameOfANarrowMatchToAWiderOne` waited 2 minutes for "refused a rule", and `status` listed no problem.
The test limits table 0 to the static rules and one more, and restarts a source that has eight nested matches.

**Result.** `status` was right: the switch refused nothing, because the test had set the limit too high.

| Guess | Test | Outcome |
|---|---|---|
| The wider matches waited for a narrower one that was never sent | `SmallTableRestartTest` in virtual time: takeovers, `DOWN`, moves, pauses and reconnects in random order, at 8 to 1,000,000 commands/s | The refusal was reported in 1,500 of 1,500 seeds |
| The view lost the condition | Reading the feed and the cache of `NetworkMonitor`; the three controllers' logs of that run | No controller ever raised one |
| The rules of a capacity probe, which have the static cookie, were counted as static rules | The controllers' logs | That switch never had a learned limit, so it had no probe |
| The switch accepted every rule | Its own log of that run | 60 additions within 3 s of the takeover, and no `TABLE_FULL`. Passing runs log 7 to 9 |

**Cause.** The test counts the static rules as the output lines of `ovs-ofctl dump-flows`, and the testbed merged standard error into that output. An Open vSwitch tool that is delayed for a second logs
"Unreasonably long poll interval" and its coverage counters there. With a delay injected by `strace`, a table of one rule gave 15 lines. Seven extra lines make room for all eight rules.
The output of the failed run is not stored, but all controllers logged a late report of that switch in the seconds of the listing.

**Fix.** The testbed returns only standard output, which also corrects every other count and comparison of listed rules. A timeout of `waitUntilReported` now prints the table limit and the rules.

**Lesson.** The switch's log had the answer from the start. Read the artifacts of the failed run before the code.
