# Test jobs

**Problem.** `bin/test` built twice, ran the modules one after another in five JVMs, and took 30 minutes. There was no short tier.

**Measured first,** with 8 JVMs on a busy machine: 21 minutes and 188 core-minutes. The longest classes were `AuditTest` (712 s), `KernelDatapathTest` (593 s), `CompatibilityTest` (320 s) and the consensus `SimulationTest` (267 s).

**Decision.** One build, then jobs by tag side by side. Maven's `-T` alone does not help, since `cli` waits for the tests of `controller`. The profile `prebuilt` writes no class, so several Maven runs share one build.
Error Prone compiles into its own directory; in the shared one, an up-to-date plain build would skip it. The audit's three clusters run at once, and their union is checked.

| Run | Time |
|---|---|
| `bin/test quick`, on a machine with other builds | 6 minutes, of which 48 s are the build |
| All jobs, at a load average of up to 200 from other work | 23 and 25 minutes |

**What failed.** Beside the other jobs on the overloaded machine, `OverloadTest` and one case of `CallStreamTest` lacked CPU. They moved to the job `timed`, which runs alone, with unchanged limits.
