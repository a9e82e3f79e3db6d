# No behavior depends on the host's load

## Problem

The CPU utilization of the host changed the batch interval, a relay's wait, spare reads, the view's flush spacing, the probe period and two restoration limits.
All were added to fit 48 controllers on one machine ([one-machine-throughput.md](one-machine-throughput.md)). An unrelated process could thus change a
controller's timing, in ways that the simulators never exercised. Thread priorities, delays and partitions for local clusters were also inside the controller.

## Choices

| Mechanism | Now |
|---|---|
| Batch interval, relay wait, spare reads, flush spacing | Independent of the host's load |
| Probe period | Fixed at the start. `local up` lengthens it from the number of switches per core |
| Thread priorities | The local cluster's main class lowers threads by name. It never raises one, so it needs no privilege |
| Delays and partitions | A Netty handler of the local cluster, added through one hook of the transport. A proxy process would need no hook, but doubles the system calls of each message |
| Pause detection | One class, with a threshold per user, instead of four implementations |

A period of 120 ms for every cluster was rejected on earlier figures: at the reference size on one machine, it means 245,000 echoes/s at about 70 us each, which is over half of 32 cores.
`local up` limits probes to 3,500/s per core, which gives that cluster the 260 ms that it reached before under load. A period of 260 ms for every cluster would make every view older.

The reference size was not run on one machine for this change, so its effect there is not measured.
