# MINOR-24: full tables repeat teardowns

**Found by** an independent model tester, on Open vSwitch. Six reservations cycled through two paths and `DOWN` about once per second. That ended unaided within 120 s.

**Cause.** The teardown frees both transit tables. All reservations are then restored at once, although their destination is full, and fill those tables again.

**Open**, not attempted. Keeping them `DOWN` while the destination refuses rules would end the cycle, but new reservations would then get each free entry there before them.

**Test.** `known-issues/run MINOR-24` is an expected failure.
