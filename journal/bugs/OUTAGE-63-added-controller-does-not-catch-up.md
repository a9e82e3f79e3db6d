# OUTAGE-63: an added controller once did not catch up (open)

**Found by** a full run of the tests on 798d8a7.

**How it showed.** `MembershipTest.oldDisksDoNotReviveAnEarlierMembership` got "members are unchanged: [c5] did not catch up in time". c5 had answered a status request. Its log was deleted with the test's directory.

**Cause.** Unknown. It is not even known whether c5 was still running.

**Failed attempts.** Ten repetitions of the test passed. So did 135 additions after a restart of all members with three clusters on 4 cores, and 88 on 2 cores with the thread counts of 32.
A reading of the member filter, the confirmation, the snapshot transfer, the handshake and the storage found no cause. The kernel had logged no out-of-memory kill, and the test holds its block of ports.

**Test.** None shows it. `MembershipTest` now reports the exit status and the log of a controller that cannot be added.
