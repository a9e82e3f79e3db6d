# OUTAGE-63: an added controller once did not catch up (open)

**Found by** a full run of the tests on 798d8a7.

**How it showed.** `MembershipTest.oldDisksDoNotReviveAnEarlierMembership` got "members are unchanged: [c5] did not catch up in time". c5 had answered a status request. Its log was deleted with the test's directory.

**Cause.** Unknown. It is not even known whether c5 was still running.

**Failed attempts.** Ten repetitions of the test passed. So did 135 additions after a restart of all members with three clusters on 4 cores, and 88 on 2 cores with the thread counts of 32.
A reading of the member filter, the confirmation, the snapshot transfer, the handshake and the storage found no cause. The kernel had logged no out-of-memory kill, and the test holds its block of ports.

**Test.** None shows it. `MembershipTest` now reports the exit status and the log of a controller that cannot be added.

**Simulations** found no cause either.

| Simulator | Seeds, with 4 additions each | Result |
|---|---:|---|
| Whole controllers, with slow disks and jitter, without load | 300 | No failure |
| Consensus alone, with load and slow disks; a third of the seeds lost 2% of the messages | 970 | No "did not catch up". 39 seeds with loss ended with an unknown outcome or a refusal as busy, and 2 others with the retryable "has not yet applied the last membership change" |

Both replace the sockets, the handshake and the files, which makes those, or the death of the process, more likely.
`AdditionAfterRestartTest` keeps the first, and takes `-DseedCount`. It passes, so it is no expected failure.
