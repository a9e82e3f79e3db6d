# What limits restoration on shared segments

With segments, the busiest switch needs 0.5 to 0.8 s for the failure of the standard run, but the p99 was 3 to 5 s. I suspected the restorer's window of 4,096 moves, which stay in it until their confirmation.

Standard run without its final audit, seed 4301, commit 76bd9d7a, alternately on 32 idle cores:

| Window | Restored p50, ms | Restored p99, ms |
|---|---|---|
| 4,096 | 2,269; 2,022; 2,460 | 5,026; 3,881; 4,407 |
| 65,536 | 2,294; 1,998; 2,673 | 4,065; 3,850; 4,792 |

The guess was wrong, and the window stays. The machine is the limit: the calm phase already uses 22 to 24 of the 32 cores, and the first seconds of the failure 26 to 30.

| Threads, in cores | Calm | Failure | Storm | Peak |
|---|---|---|---|---|
| Controllers: switch | 5.3 | 6.5 | 9.1 | 7.8 |
| Emulators: switches | 4.3 | 5.6 | 6.6 | 6.4 |
| Controllers: consensus | 4.7 | 1.4 | 1.7 | 1.6 |
| Controllers: JIT compiler | 2.5 | 4.3 | 2.0 | 2.4 |
| Controllers: state | 1.8 | 4.0 | 4.0 | 4.3 |

So a third of the machine exchanges messages with the switches before anything fails, and the first failure runs code that 16 controllers and the emulators still compile.
An indirection at the ingress would lower only the floor, which is already below the target of 1.5 s at p99.
