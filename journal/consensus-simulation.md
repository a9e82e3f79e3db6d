# Simulating the log

## Problem

The protocol rules had been model-checked only separately, and the code can differ from any model.

## Choices

- The production classes run unchanged behind `Scheduler`, `PeerChannel`, `PeerHealth` and `LogStorage`.
- Each seed enables a random subset of the fault kinds, since all of them at once keep a cluster from reaching the deep
  states. Batches, caches and snapshot intervals shrink to a few entries, so that ten simulated seconds reach every path.
- 92% of the seeds have 3 to 7 controllers, 7% up to 16, and 1% up to 48.
- Seeded bugs are source edits compiled in the test. Flags would have put them in production code, and faulty wrappers
  cannot express most of them.

## Results

Seeds 0 to 99,999 pass, with 58 million operations checked, in 7 minutes on 6 threads. The first 10,000 seeds had found
only a crash, on a read with an empty log, and gave false confidence. The rest needed more seeds or a script:

| Defect | Found by |
|---|---|
| Stale read after a clock step at the leader | Reading, then a scripted trace |
| Stale read with a lease across a membership change | One seed in about 70,000 |
| A stuck pre-vote blocks other candidates | A scripted trace |
| Restart stalls, because a repair was not yet durable | Four seeds in about 50,000 |
| A follower that diverged over several terms never catches up | One seed in about 25,000 |

Defects this rare suggest that others remain, so rerun a large range after any change to the protocol.

## As built at commit 9f978fd3

### Simulator

`consensus.simulation`, in the tests, runs the production classes on simulated time, network and disks. A seed
determines the cluster (3 to 48 controllers), the options and the faults: loss, duplication, reordering, full and
one-way partitions, replicas that get heartbeats but no entries,
pauses, stalls and preemptions of single threads, process restarts and host reboots that drop unsynced writes, slow, old, empty and corrupt disks, restored images, clones and empty replacements of
several hosts at once, accepted disks, clock drift and
steps, leadership transfers, membership changes and constant resizing. Storage is simulated at the level of
`LogStorage`; the file format has its own tests. `RollbackBudget` keeps the faults within the
[assumptions](../docs/guarantees.md#assumptions); scripted scenarios exceed them to test forks.

| Invariant | Checks |
|---|---|
| `SingleLeader` | One leader per term |
| `CommittedLogAgreement` | Every boot applies the same entry at an index |
| `RegisterMachine` | Every block is applied to the state that it was created for |
| `MajorityDurability` | An applied entry was on a majority of disks |
| `LeaseIntersection` | While a lease for W is in use, visible entries have reached W disks |
| `MonotonicIndexes` | Applied and visible indexes never decrease |
| `LinearizableRegisters` | No read misses a completed write or an earlier read's value |
| `RecordedPromises` | The runtime record covers each acknowledgement and vote, and a restarted process stays confirmed |
| `NoFalseAlarms` | No fork is reported, and only a process with a clone exits |
| `Liveness` | After the faults, every member serves reads and writes without an operator, unless half of the members, or of the new ones during a change, are damaged. A bare majority then survives restarts of its processes |

`bin/test` runs 500 seeds, the scripted `*ScenarioTest` traces, and `MutationTest`, which compiles protocol bugs
into the sources one at a time and requires each to be caught. Another state machine plugs in as a `Workload`.
To run or replay other seeds (first seed, count, threads), with `JAVA_HOME` set to a JDK 25:

    mvn -q -B package -DskipTests
    "$JAVA_HOME/bin/java" -Dorg.slf4j.simpleLogger.log.org.netquorum=off \
        -cp 'controller/target/test-classes:cli/target/classes:cli/target/lib/*' \
        org.netquorum.consensus.simulation.SimulationMain 0 100000 6
