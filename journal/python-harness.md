# One Python harness

**Problem.** Each tester had written a cluster harness, and each known issue was committed with its tester's. After most issues were fixed, `known-issues/harness` had eight modules with 2,591 lines for seven scripts.
Five of them had no user. The audit had its own client, cluster, topology and switch. There were four HTTP clients in use, two gRPC clients and four polling loops.

| Option | Verdict |
|---|---|
| Delete only the unused modules | Leaves three ways to start a cluster |
| Run the known issues on `netquorum local` | Its faults are inside the controller process. The scripts must show a bug on plain `controller` processes, with packets that are dropped and delayed outside them |
| Run the audit on network namespaces | It would need root, and would no longer test `local` |
| One package with one client and both kinds of cluster | Chosen |

The package `harness` has 1,290 lines after formatting, which replace 3,281 denser ones. The audit keeps its checks, oracle, workloads and scenarios, and its library for clock and disk faults.

- The scripts that used asyncio now use threads and the audit's recording client. `MINOR-36` has the same 20 readers and one writer.
- Each Open vSwitch is one more node of the packet router, so its scripts need no second way to start controllers. Their three controllers, and those of `OUTAGE-58`, are now in three regions without delays instead of one.
- The router lost the features that no script uses: partial loss, a size limit and a second host per address.
- A script runs as process 1 of a pid namespace, so no harness has code to stop its processes.
- The audit's topology is identical to the old one for the seeds 0 to 199.

**Check.** All seven scripts showed their symptom in the first run, and all seven controls pass. The control of `OUTAGE-22` first failed with 1 stale read of 94, while a build shared the one core that it pins the cluster to.

Ruff formats the code (`ruff.toml`). CI does not run it, since Debian 12 does not package it.
