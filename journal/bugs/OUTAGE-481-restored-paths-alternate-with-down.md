# OUTAGE-481: restored paths alternate with `DOWN` on a nearly full source

**Found by** an independent model tester, in the control run of [OUTAGE-480](OUTAGE-480-full-source-restores-nothing-after-upgrade.md), whose check passes. It is a regression, and is not fixed.

**Symptom.** After an upgrade from 0.1.0, the source has one free entry, and a link fails. One of three reservations becomes `INSTALLED`. The other two alternate between `COMMITTED` and `DOWN` with `NO_CAPACITY`,
and deliver only while `COMMITTED`. Their revisions rose from 37 to 172 over 16 samples, in 3 of which one of them delivered nothing. Raising the limit ended it at once.
It showed in 2 of 2 runs, and not in one run each of the upgrades from 0.3.0 to 0.4.0 and from 0.1.0 to 0.3.0.

**Cause.** Not traced. The rules of those two still had the priority of 0.1.0, whose conversion needs a free entry; so did that of the `INSTALLED` one.
The cycle resembles the fix of OUTAGE-11, which marks a path `DOWN` that stays unconfirmed at a refusing switch.
