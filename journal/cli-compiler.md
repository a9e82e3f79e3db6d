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

Still open: the HTTP read of the whole topology exceeds the 500 ms age bound. The first attempt above did not shorten the
conversion enough to matter; the next candidate is to keep the converted JSON of unchanged links.
