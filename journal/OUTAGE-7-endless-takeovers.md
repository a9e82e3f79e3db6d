# OUTAGE-7: endless takeovers

**Found by** an independent model tester of large states.

**How it shows.** Far below the state limit (650,000 reservations on 4 cores), the view goes stale and takeovers never end.

**Cause,** as reported; no patch has confirmed it. Not traced; the emulator's share is not ruled out. With 3 controllers and 300 switches, no link was fresh at 651,575 reservations. After a follower's pause of 2 s, 0 of 26 reserves succeeded in 100 s.

**Fix.** Not reached.

**Test.** None.
