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

## Stages

**Problem.** Two CI runs in a row failed. Six jobs at once saturated the 32 cores: `checks` and `simulation`, at the lowest priority, ended only 61 and 75 s after `cluster`, and `quick` took 823 s.

| Option | Verdict |
|---|---|
| Run `quick` at the lowest priority | It has tests in real time, of the client, the transport and the emulator, which would starve |
| Tag those tests | A forgotten tag fails only under load |
| A fixed set of cores per job | Each job would saturate its own cores |
| `quick` and `cluster` each in a stage of its own | Chosen. `datapath` and `audit` mostly wait, and share their stage only with the jobs of the lowest priority. Estimated at 28 minutes instead of 21; not yet measured |

| Failure | Cause |
|---|---|
| `LaggingOriginTest` | A race in the product, which the random draws had hidden. A restarted controller completed a write's inventory read before its boot entry was delivered, and then answered `NO_QUORUM`. Its start now counts like the start of an election. The first guess, the new refusal in a minority, was wrong |
| `StatusTest` | By reading: the test needed `new: e`, but the log describes changes once a second, and lists switches that connect late in the same line, or has `e` there already. The CI log shows such a line during the start. The test now requires that the last logged change of `e` is the expected one |
| `NetquorumClientTest.pausedController*` | Not reproduced. A probe that takes over 1 s suspends the healthy controller too, and the client then rightly tries both |
| `CablingTest`, `DeploymentIT` | Not reproduced; both are timeouts of one call at a load average over 100 |
