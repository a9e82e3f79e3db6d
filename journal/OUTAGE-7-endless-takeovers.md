# OUTAGE-7: endless takeovers

**Found by** an independent model tester of large states.

**How it shows.** Far below the state limit (650,000 reservations on 4 cores), the view goes stale and takeovers never end.

**Cause,** as reported; no patch has confirmed it. Not traced; the emulator's share is not ruled out. With 3 controllers and 300 switches, no link was fresh at 651,575 reservations. After a follower's pause of 2 s, 0 of 26 reserves succeeded in 100 s.

**Traced so far.** With the same set-up, every link was stale from 278,000 reservations on. The emulator's only switch thread was saturated, and no controller thread was. Its stacks
showed the meter audit, which queries the meters of a large switch one by one, and the rule audit's pages. The emulator scanned all meters for each query. Those queries are newer than
the report, so they are not its cause, but that of the report may be the same thread.

**Fix, in part.** The emulator looks a single meter up. One run then had no stale switch up to 413,000 reservations, where its time ended. After a follower's pause of 2 s, every reserve
was `INSTALLED`, and the owners settled within 17 s. The emulator's thread still reached 99% for a time, and it still scans a whole table for each page of rules. No run has reached 650,000.

**Test.** None.
