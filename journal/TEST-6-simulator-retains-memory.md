# TEST-6: the controller simulator retains memory

**Found by** a model fixer of the tests.

**How it shows.** A JVM with 2 GB ran out of memory after 49 seeds. So did a run of 3,000 seeds with the default heap of a host with 125 GiB.
`ControllerSimulationMain` catches no `OutOfMemoryError`, so its summary would count those seeds as passed.

**Cause.** Unknown. One guess is that each simulated server registers its meters in a global registry.

**Fix.** Not reached.

**Test.** None.
