# LOSS-25: a foreign meter from the first id on is overwritten and deleted (rest of LOSS-19)

**Found by** an independent model tester of the earlier fix.

**Promise.** docs/data-plane.md#meters: reconciliation deletes unused meters of its own format "and keeps all others". S6 itself covers only lower ids, so this may be a limit to document.

**Cause.** `MeterTable.mayOwnMeter` accepts every allocatable id, whatever its format, so a meter on one of our rules is repaired in place.

**Runs** on 781658d5. The bug showed in 2 of 2 runs, and 0 of 1 with `--control`. A meter of 250 packets/s became one of 100 Mbit/s, and the release deleted it.

**Failed attempts.** The first fix took a meter on our rule that differs only in its burst, since the configured burst may have changed, unless the meter that it replaced was still there.
An independent model tester deleted that one too. The second allowed another burst only in an owner's first listing, and so still took the meter after an owner change.
No rule that reads only the switch can work: that switch equals one whose previous owner had another `meter_burst_ms`.

**Fix.** Each assignment of an owner logs its burst settings, and snapshots and backups keep the set. A meter is ours only if it was ours before the listing,
or has exactly the settings that one of these owners writes (`MeterClassifier`). A meter without a burst also counts on a rule in an earlier release's format, so the meter is now converted before its rule.
Unused meters with an earlier burst, and those of orphan rules, used to stay for good; they are now deleted.

**Test.** `MeterOwnershipTest`, `OwnershipStateMachineTest.burstSettings*`, `FirstMeterIdTest`. Both reproductions pass on Open vSwitch.
`InstallationTest.reconciliationRepairsDifferencesAndKeepsForeignMeters` expected a takeover to overwrite and delete meters of 7 kbit/s, which is this bug; its meters now have our format.

**Cost.** A field in assignments, snapshots and backups. Release 0.2.0 logged no settings, so a change of them during the upgrade leaves its meters unused.
A meter of ours stays on the switch for good if another writer changes its format in the 10 s before a takeover or its deletion, and at each takeover if a switch lists another burst than it was given.

**Limit.** A foreign meter with an id in our range and exactly such settings is taken for ours ([meter-ids.md](../meter-ids.md)).
Logging the ids would narrow that but not end it, since another writer can delete our meter and add an equal one with its id.
