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

## What sets each stage's length

**Problem.** The targets are 5 minutes for `quick` and 20 for all jobs on 32 cores; they took about 8 and 28.

**Measured** per class on a machine at a load average of 50 to 90, so an idle one is faster:

| Job | Sum | Longest parts |
|---|---|---|
| `quick` | About 1,800 s | `ControllerSimulationTest` 483 s, `ReservationSimulationTest` 119 s, `RandomFaultSimulationTest` 92 s. No other class was seen above 40 s |
| `datapath` | 909 s | `KernelDatapathTest` 593 s, in 33 tests of 7 to 77 s |
| `audit` | | The group `faults` has 90 s of probes and 17 scenarios of about 20 s. `mixed` took 2 minutes and `notices` 70 s |
| `cluster` | 2,220 s | `CompatibilityTest` 255 s, `DeploymentIT` 229 s, `MembershipTest` 224 s, `LocalClusterTest` 194 s |
| `timed` | 556 s | `BenchClusterTest` 285 s and `FailureScenariosClusterTest` 239 s, which mostly wait for their schedules |

| Change | Gain by itself |
|---|---|
| The three simulations move to the job `simulation`, which gets a JVM per 5 cores instead of 8 | `quick` loses 694 s of work, and the class that alone exceeded its target. `simulation` runs beside the kernel test, which is longer |
| `quick` is two Maven runs, `controller` and `modules`, with the same 11 JVMs in all | The tests of the other modules no longer run before and after those of `controller`. They take 223 s in one JVM on 2 cores |
| One compatibility class per release | The longest class of `cluster` becomes three, which can run in parallel |
| `DeploymentIT` installs the archive once | Two creations of the AOT caches, of 69 s each |

**Result.** Not measured on 32 idle cores. From these figures I estimate 3 to 4 minutes for `quick`, and 23 for all jobs, which misses the target.

| Option that was not taken | Why |
|---|---|
| Start `cluster` beside the last minutes of `audit` and `datapath`, when only two clusters remain | Would save about 5 minutes, and meet the target. It needs repeated runs on 32 cores first, since overlapping stages have failed CI twice |
| Two virtual machines for the kernel test | The audit's group `faults` is nearly as long, and splitting that changes its sequence of faults |
| Surefire's order `balanced`, longest first | It needs the statistics file of an earlier run, which a fresh checkout lacks |
| A class archive for the JVMs that cluster tests start | It needs jars on the class path, and the tests run from directories of classes |

## Two cores

Each job runs in one JVM there. No test failed for lack of cores, although other work shared them.

| Run | Result |
|---|---|
| The demo | Passed in 3 minutes 55 s, with the build |
| `modules` | Passed in 223 s |
| `controller` | Over 220 classes passed, in each of two runs that were stopped before their end |
| `timed` | Passed in 12 minutes |
| `cluster` | 32 classes ran in 42 minutes, and the run was stopped in the 33rd. Only `LauncherTest` failed: the host had only a loopback interface, so Netty added a warning to each command's output. That warning is now off |
| `simulation`, `datapath`, `audit`, `checks` | Not repeated. `known-issues` is skipped below 4 cores |
