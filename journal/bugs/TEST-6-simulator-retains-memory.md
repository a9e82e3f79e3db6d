# TEST-6: the controller simulator retains memory

**Found by** a model fixer of the tests.

**How it shows.** A JVM with 2 GB ran out of memory after 49 seeds. So did a run of 3,000 seeds with the default heap of a host with 125 GiB.
`ControllerSimulationMain` catches no `OutOfMemoryError`, so its summary would count those seeds as passed.

**Cause.** The static map of `PollClock` held each simulated connection's event loop, whose timers held the whole run. Flight Recorder's paths to the roots showed it. The first guess, a global meter registry, was wrong.

**Fix.** The map is weak. The summary counts the seeds that ended, instead of subtracting the failures that it caught.

**Test.** `ControllerSimulationTest.finishedRunIsUnreachable`, which failed first.

**Cost.** One more seed in CI.
