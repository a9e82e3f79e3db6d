# WRONG-9: a shrink frees nothing while resizes continue (not reached)

**Found.** Independent model testers of admission and of histories got `NO_CAPACITY` beside a shrunk reservation.

**Cause.** Only a confirmation of the newest revision lowers the booking.

**Fix.** None was attempted. Records would have to store the maximum bandwidth since each confirmable revision.
