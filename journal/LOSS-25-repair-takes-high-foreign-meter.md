# LOSS-25: a foreign meter from the first id on is overwritten and deleted (rest of LOSS-19)

**Found by** an independent model tester of the earlier fix.

**Promise.** docs/data-plane.md#meters: reconciliation deletes unused meters of its own format "and keeps all others". S6 itself covers only lower ids, so this may be a limit to document.

**Cause.** `MeterTable.mayOwnMeter` accepts every allocatable id, whatever its format, so a meter on one of our rules is repaired in place.

**Runs** on 781658d5. The bug showed in 2 of 2 runs, and 0 of 1 with `--control`. A meter of 250 packets/s became one of 100 Mbit/s, and the release deleted it.

**Fix.** An id in our range no longer proves anything (`MeterClassifier`). A meter on our rule is ours if it has our format, or was ours before this listing.
One that differs only in its burst is ours too, since the configured burst may have changed, unless an unused meter of ours has the same rate: that is the one that it replaced.

**Test.** `MeterOwnershipTest`. The original script passes on Open vSwitch. `InstallationTest.reconciliationRepairsDifferencesAndKeepsForeignMeters` expected a takeover to overwrite and delete
meters of 7 kbit/s, which is this bug; its meters now have our format.

**Cost.** A meter of ours stays on the switch for good if another writer changes its format in the 10 s before a takeover or its deletion.

**Limit.** A foreign meter with an id in our range and exactly our format is taken for ours ([meter-ids.md](meter-ids.md)).

**What remains.** An independent model tester of this fix also deleted the replaced meter, and its meter with another burst was taken. Another burst now counts only in an owner's first listing.
For a new owner, that switch equals one whose previous owner had another `meter_burst_ms`; refusing it would leak every meter at each change of that setting. `known-issues/run LOSS-25` is an expected failure for this case.
