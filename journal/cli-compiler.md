# The JIT compiler and the start-up cache of the CLI

`benchmarks/time-interfaces` showed every CLI command at about 1 s for calls of a few milliseconds, and `list --json` at
8 s where HTTP takes 2.5 s. All client commands ran with `-XX:TieredStopAtLevel=1`, for a faster start.

| Attempt | Result | Kept |
|---|---|---|
| Cache field names and types in `JsonMessageWriter`, and avoid the buffer's copies | 120,000 links on two shared cores: 62 to 94 ms before and 67 ms after when warm, 454 and 423 ms cold. The guess was wrong, but the same test took 380 ms when warm with C1 only | No |
| A static CDS archive instead of the AOT cache, which omits picocli because its class files have version 49 | On two shared cores, `--version` 521 to 397 ms and `owner` 741 to 631 ms. It needs a second 73 MB archive per build, and the rest is spread over the initialization of picocli, Jackson, Netty and gRPC | No |
| `-XX:ArchiveRelocationMode=0` on that archive | No change | No |
| C2 for `list`, `links`, `topology` and `load` | Below | Yes |

Milliseconds at the reference size, alternating `3120515` and `96e02e3` against one cluster of 8 controllers on 32 cores:

| Command | C1 only | With C2 |
|---|---|---|
| `list` | 4,743, 4,265, 4,675 | 3,780, 4,020, 3,787 |
| `list --json` | 7,908, 8,075, 8,274 | 4,868, 4,665, 4,658 |
| `links` | 2,047, 2,820, 2,206 | 1,965, 1,888, 1,997 |
| `topology --json` | 1,932, 2,387, 1,892 | 1,700, 1,592, 1,653 |
| `topology convert` | 2,451, 2,257, 2,380 | 1,769, 1,782, 1,856 |
| `topology load` | 3,255, 3,367, 2,885 | 2,411, 2,763, 2,388 |
| `topology --switch` | 1,085, 984, 1,104 | 844, 958, 975 |

The small command did not get slower on 32 cores. The other commands keep C1, as this was not measured on few cores.

## Second attempt at the start-up

A profile of `status` showed more CPU time in the C1 thread than in `main`: the AOT cache replays the compilations of its
training run, which include the API server. Medians of 9 alternating runs in milliseconds, on cores with four runnable threads each:

| Attempt | Wall | CPU | Kept |
|---|---|---|---|
| Before | 910 | 1,746 | |
| `-XX:-AOTReplayTraining` | 797 | 1,319 | Yes. Two more rounds: 1,099 to 982, and 905 to 814 |
| The same, with a second cache trained on the client alone | 722 | 1,223 | No: 43 MB and a second training run per build |
| A static CDS archive of the client | 748 | 1,265 | No, for the same reason |
| Initializing Jackson and Netty on two threads while picocli starts | 807, against 814 | 1,391, against 1,213 | No. It may gain on idle cores, which were not available |
| `-Dio.netty.transport.noNative`, or G1 | No change beyond the noise | | No |

Of the 400 ms of CPU time in `main`, picocli takes 200, Jackson 90 and the client's construction 66.
The HTTP read of the whole topology is in [wide-reads.md](wide-reads.md).
The third attempt, which does adopt a second cache and parallel initialization, is in [cli-startup.md](cli-startup.md).
