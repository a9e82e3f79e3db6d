# The fast compiler of a local controller keeps its priority

**Problem.** 48 local controllers needed 64 to 80 s to become ready, and used all their 24 cores meanwhile, without a switch or a request. Their switch threads alone took 12 cores, for heartbeats that later cost under 2.

**Cause.** `CompilerThreadPriority=12` lowers both compilers. Each process gets half a core of a saturated machine, and the interpreted protocols need more than that. The compilers got a sixth of it, so the code stayed interpreted, which kept the machine saturated.
The same loop awaits every piece of code that first runs in a failure.

**Choice.** The JVM has no option for one compiler, so `ThreadPriorities` lowers the optimizing compiler's thread with `renice`. Emulators keep the option, since they have cores of their own.

| Seed 7101, one run each | From the start until all controllers were ready, s |
|---|---|
| 0.4.0; 0.4.1 before the change | 64; 80 |
| After it | 27; 29 |

The second row also has that day's other changes, of which none concerns an idle controller without switches, except aligned timers. This changes local clusters only.

**What is compiled.** I expected much profiled code in a storm, and it is not so. Samples of four controllers, by the level of the code and scaled to 48:

| Cores | Optimized | Fast, with or without profiling | Interpreter and stubs | Kernel | Compilers, collector and libraries |
|---|---|---|---|---|---|
| Storm | 11.1 | 1.6 | 2.1 | 5.4 | 4.5 |
| Partition | 8.8 | 2.7 | 2.2 | 6.4 | 4.8 |

The compilers take 2.3 to 3.5 cores for the whole run. Two attempts to compare compiler options on 3 cores gave no result, since that cluster did not finish its preload in time.
