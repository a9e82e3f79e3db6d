# OUTAGE-481: restored paths alternate with `DOWN` on a nearly full source

**Found by** an independent model tester, in the control run of [OUTAGE-480](OUTAGE-480-full-source-restores-nothing-after-upgrade.md), whose check passes. It was a regression.

**Symptom.** After an upgrade from 0.1.0, the source has one free entry, and a link fails. One of three reservations becomes `INSTALLED`. The other two alternate between `COMMITTED` and `DOWN` with `NO_CAPACITY`,
and deliver only while `COMMITTED`. Their revisions rose from 37 to 172 over 16 samples, in 3 of which one of them delivered nothing. Raising the limit ended it at once.
It showed in 2 of 2 runs, and not in one run each of the upgrades from 0.3.0 to 0.4.0 and from 0.1.0 to 0.3.0.

**Cause.** Traced in the simulator. An unconfirmed path across an overbooked switch is evicted after 1.5 s, and the source counted as such a switch. The restored rule forwarded, but its confirmation came later than that.
The `DOWN` record was restored at once, before its eviction was confirmed, so it again held several paths and was evicted again. The first guess, the conversion of the old priority, was not the cycle.

**Fix.** Two rules, each of which ends the cycle:

- An ingress rule changes in place, so a full rule table of the source evicts no one-way path. Its meters still count.
- An evicted record returns to an overbooked end only after its eviction is confirmed. It then has one path, which is never evicted. That held for the rules of the destination, and now also for the meters of both ends.

**Tests.** `FullTableRecoveryTest.pathsOfAFullSourceAreRestoredOnceAndKeepDelivering`, and `TableLimitTest.evictedPathReturnsOnlyAfterItsEvictionIsConfirmed`.

**Limit.** A path to an overbooked destination whose confirmation takes over 1.5 s is still evicted once, even if it needs no entry there.
