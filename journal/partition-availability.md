# Requests during a partition

**Problem.** With 6 of 16 controllers cut off, the leader among them, 18% of the requests failed, mostly with `STALE_VIEW`, and the p99 was 8.1 s. A new leader existed after 0.7 s.

## Cause

That run cut off consecutive ids, so whole regions. A switch dials two controllers of its region and one of the nearest other, and many switches then reached only the minority.
On 8 local controllers with 3 cut off, the logs gave this sequence:

| Seconds | Event |
|---|---|
| 0.7 | A new leader |
| 1.4 | The switches with a standby in the majority are reconciled |
| 3.5 | The minority closes its standby connections |
| 3.8 | The other switches get an interim owner |
| 6.8 to 7.7 | They have dialed the majority, and are taken over |

A write waits 1.5 s for a fresh view in each attempt, and the Java client starts no attempt that its 10 s might cut off, so it gave up after about 6.3 s, just too early.

Two more delays hit requests that needed none of those switches. A path that was admitted across one, in the half second before it was stale, waited for the interim owner, since only an unreachable
switch moves a path. And the minority held writes: its followers noticed only 0.5 s after their leader had stepped down, and then waited 1.5 s for an election that could not start.

## Changes

`PartitionAvailabilityTest` has 12 controllers in simulated time. No reserve failed in any of its runs.

| Change | Measured on | p99 before | After |
|---|---|---|---|
| A leader tells its followers that it steps down, and a controller that hears no majority refuses writes at once | The simulator; all switches reach the majority, 300 reserves/s | 1,631 ms | 1,133 ms |
| The interim owner of a failed owner's switch comes after 0.2 s, not 3 s | The simulator; a third of the switches reach only the minority, 2,500 reserves/s; those between other switches | 3,720 ms | 1,124 ms |
| The minority closes its standbys 0.3 s after it has lost majority and leader, not after 3 s; with the first change | 8 local controllers on 4 cores, 100 requests/s, two partitions; all requests | 6,017 and 6,382 ms; 4 failed | 4,309 and 4,768 ms; none failed |

The emulator took 3.3 s from the close to another controller: it counted its doomed redial as a connection, and then waited 2 s. A real switch dials the shared address after its backoff of 1 s, and the emulator now does so too.
That is a change of the test bed, not a gain of the controller, and it is not in the table.

**Wrong guess.** I expected the writes that wait for stale switches to fill the flow-control window, and planned to release their slots. The early interim owner already does that,
since a write with an unreachable endpoint leaves the window at once.

**A bug that this exposed.** An interim owner has never read its switch's version, so a request with nested prefixes got `MATCH_CONFLICT` at a dead switch that supports them. The random simulation
found it at once. Only a reachable switch now causes that refusal.
That left a race, found by reading: details and state are two reports, and admission reads them from another thread. The support now has a third value, unknown, and only a description that an owner has read refuses.

**Cost.** A partition of 1.2 to 3.7 s now makes the minority's standbys reconnect. A switch that finds the majority later changes its owner twice.

## What remains (OUTAGE-171)

16 controllers with 8,000 switches and 4,000 requests/s ran on a machine with a load average of 60 on 32 cores, where the calm median was already 0.5 s. With three whole regions cut off, 8.6% of the requests failed,
and with six random controllers 1.4%; the p99 was 8.5 s. Every switch had a connected owner within 7 s, but the takeovers took up to 13 s, and whole emulator processes were stale meanwhile.
The run of the old build timed out, so there is no comparison, and the target of 0.5% is unconfirmed on real processes at that load.

## Failover

After a pause of two of twelve controllers, the leader among them, all switches are reconciled in 0.85 s of simulated time, before and after these changes; 0.7 s of that is the failure detector.
With 16 processes and 6,000 switches on the busy machine it took 1.8 s, of which 0.75 s were the takeover itself. What exceeds 1.2 s is therefore CPU time, or a raised W, and not a timer. Nothing was changed for it.

That scenario once had a `NO_PATH`. It fails 20 switches for 0.5 s each, and a reserve that begins or ends at one of them rightly gets that answer. The run was not kept, so this is the likely explanation and no more.

## Uneven ownership after faults

Ownership was once still uneven 30 minutes after the last fault. That run is not available, but one mechanism does it: each time a switch lost all its connections, and another controller's returned first,
the owner was blamed for a loss, and its backoff for that switch doubled, up to a day. An interim owner was blamed too. A loss now counts only if another controller kept its connection.

## A seed that the last append shifted

The append with which a leader resigns changed the random draws, and seed 417 of the consensus simulator then failed `Liveness`. All hosts had rebooted during a change of members, two logs held the joint configuration,
and the joining controller, without which the new members have no majority, had lost its disk. The status asked for `accept-disks`, as documented. `Liveness` supplies that operator only if all undamaged logs hold the change, and
counts no joining controller. The checker was left as it is (TEST-172). A later change shifted the draws again, so the seed passes now without the gap being closed.

The gap was closed afterwards; see [simulator-assumptions.md](simulator-assumptions.md).
