# LOSS-25: a foreign meter from the first id on is overwritten and deleted (rest of LOSS-19)

**Found by** an independent model tester of the earlier fix.

**Promise.** docs/data-plane.md#meters: reconciliation deletes unused meters of its own format "and keeps all others". S6 itself covers only lower ids, so this may be a limit to document.

**Cause** (read from the code, not confirmed by a patch). `MeterTable.mayOwnMeter` accepts every allocatable id, whatever its format, so a meter on one of our rules is repaired in place.

**Runs** on 781658d5. The bug showed in 2 of 2 runs, and 0 of 1 with `--control`. A meter of 250 packets/s became one of 100 Mbit/s, and the release deleted it.

**Fix.** Not reached.

**Test.** `known-issues/run LOSS-25` is an expected failure.
